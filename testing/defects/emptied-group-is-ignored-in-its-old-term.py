#!/usr/bin/env python3
"""Once a decision group's loss has been accepted, it must sell again, or `status` must say what is missing.

A shard changes its leader, and has no sale before the group loses its disks. The group starts again in the term that it had.
The shard takes each of its requests for a late one from before that takeover. In the control there are sales in between."""

import re
import shutil
import time

from archived import Local, until
from cluster import in_background, kv, new_id, require, run, tally

TRIES = 8


def sell(cluster):
    return sum(cluster.commit([kv("put", "gala", key=new_id(), value="ann")], timeout_ms=500).ok for _ in range(TRIES))


def follow_status(cluster):
    for _ in range(10):
        time.sleep(1.5)
        if (status := cluster.operate("status")).returncode == 0:
            return
        if offer := re.search(r"`ledgerline (vouch[^`]*)`", status.stdout) or re.search(r"`ledgerline (losses[^`]*)`", status.stdout):
            cluster.operate(*offer[1].split())
    require(False, f"the cluster did not recover: {status.stdout}")


def story(sells_in_between):
    with Local("--shape", "groups=1") as cluster:
        require(sell(cluster), "nothing was sold")
        time.sleep(2)
        leader = [node for node in cluster.nodes if node.name == cluster.groups()["seats-0"]["leader"]]
        cluster.kill(leader)
        cluster.restart(leader)
        time.sleep(6)
        require(not sells_in_between or sell(cluster), "nothing was sold after the election")

        first = cluster.groups()["decision-0"]["members"][0]
        cluster.kill(cluster.coordinators)
        for node in cluster.coordinators:
            shutil.rmtree(node.data / "decision-0")
        cluster.restart(cluster.coordinators)
        require(until(lambda: cluster.operate("vouch", "--name", first, "--accept-loss").returncode == 0, 20), "no vouch was taken")
        for _ in range(3):
            follow_status(cluster)
            sold = sell(cluster)
        return sold > 0, f"{sold} of {TRIES} sales commit, and `status` exits with {cluster.operate('status').returncode}"


def check():
    control = in_background(lambda: story(sells_in_between=True))
    case = story(sells_in_between=False)
    right, seen = control.result()
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally("nothing sells after an accepted loss", [("no sale since the shard's election", *case)])


run(check, 90)
