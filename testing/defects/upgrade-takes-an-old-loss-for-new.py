#!/usr/bin/env python3
"""A rolling upgrade must cost no consumer its cursor, and no archive its instants.

Under c05bddb9 ($LEDGERLINE_RELEASED) a decision group goes on from a loss, which the operator clears. Only then do an
archive and a consumer begin. At `upgrade finish` the group must log no break for that old loss, as if it had just happened.

In the control there never was a loss.
"""

import os
import re
import shutil
import signal
import time

from archived import Local, command, last_line, until
from cluster import BINARY, kv, require, run, tally

RELEASED = os.path.abspath(os.environ.get("LEDGERLINE_RELEASED", "target/released/ledgerline"))


class Released(Local):
    def _spawn(self, line, **options):
        return super()._spawn([RELEASED, *line[1:]] if line[1] == "dev" else line, **options)


def lose_a_decision_group(cluster):
    nodes = cluster.coordinators
    cluster.kill(nodes)
    for node in nodes:
        shutil.rmtree(node.data / "decision-0")
    cluster.restart(nodes)
    vouch = ("vouch", "--name", nodes[0].name, "--accept-loss")
    require(until(lambda: cluster.operate(*vouch).returncode == 0, 20), "no vouch was taken")
    for _ in range(12):
        time.sleep(2)
        if (status := cluster.operate("status")).returncode == 0:
            return
        if offer := re.search(r"`ledgerline (vouch[^`]*)`", status.stdout) or re.search(r"`ledgerline (losses[^`]*)`", status.stdout):
            cluster.operate(*offer[1].split())
    require(False, f"the cluster did not recover: {status.stdout}")


def sell(cluster, row):
    return [cluster.commit_for_sure([kv("put", "gala", key=f"{row}{it}", value="sold")]) for it in range(20)][-1]


def cases(had_a_loss):
    with Released() as cluster:
        sell(cluster, "A")
        if had_a_loss:
            lose_a_decision_group(cluster)
        # The release may halt again unless its feed has outgrown the lost one.
        for _ in range(5):
            sell(cluster, "B")
        place = cluster.dir / "archive"
        archiver = cluster.start_archiver(place)
        for node in cluster.nodes:
            cluster.kill([node])
            node.command[0] = BINARY
            cluster.restart([node])
            time.sleep(1.5)
        sell(cluster, "C")
        cursor = cluster.call("GET", "/v1/changes?after=now").body["through"]
        sell(cluster, "D")
        changes = lambda: cluster.call("GET", f"/v1/changes?after={cursor}")
        require(len(changes().body.get("transactions", [])) == 20, "the cursor does not work before `upgrade finish`")
        # The pause stands for the time that a base of a real cluster takes.
        os.kill(archiver.pid, signal.SIGSTOP)
        require(until(lambda: cluster.operate("upgrade", "finish").returncode == 0, 20), "the upgrade did not finish")
        time.sleep(2)
        instant = sell(cluster, "E")
        sell(cluster, "F")
        os.kill(archiver.pid, signal.SIGCONT)
        page = changes()
        time.sleep(6)
        cluster.stop_archiver(archiver)
        print(command("archive", "verify", place).stdout, end="")
        restored = command("restore", "--from", place, "--at", instant, "--dir", cluster.dir / "restored")
        return [
            ("a cursor from just before `upgrade finish`", page.ok, page),
            ("a restore to a sale just after it", restored.returncode == 0, last_line(restored)),
        ]


def check():
    require(os.access(RELEASED, os.X_OK), f"no program at {RELEASED}: set LEDGERLINE_RELEASED")
    control = cases(had_a_loss=False)
    require(all(right for _, right, _ in control), f"the control gave {control}")
    print("control: without an old loss, the cursor and the restore work")
    return tally("broken by the upgrade", cases(had_a_loss=True))


run(check, 170)
