#!/usr/bin/env python3
"""A restore must give the data that the cluster had at that instant.

A shard on old disks is vouched for, and the archiver at once takes a base of it. Before it has served any client, its
newer disks turn up and are put back, so the cluster has lost nothing. But the archiver keeps that base, and every
restore from then on lacks the sales that the old disks lacked. In the control a `backup` is run afterwards.
"""

import re
import shutil
import signal
import time

from archived import Local, command, until
from cluster import kv, require, run


def exchange_disks(cluster, nodes, keep_as, take):
    cluster.kill(nodes)
    for node in nodes:
        for witness in cluster.dir.glob(f"ledgerline-*/*/{node.name}.*"):
            witness.unlink()
        node.data.rename(cluster.dir / f"{keep_as}-{node.name}")
        (cluster.dir / f"{take}-{node.name}").rename(node.data)
    cluster.restart(nodes)


def follow_status(cluster):
    for _ in range(20):
        time.sleep(2)
        status = cluster.operate("status")
        if status.returncode == 4:
            return
        if offer := re.search(r"`ledgerline (vouch[^`]*)`", status.stdout):
            cluster.operate(*offer[1].split())
    require(False, f"the shard did not go on: {status.stdout}")


def seats_in(cluster):
    return len(cluster.must("export", "seats").splitlines())


def restored_seats(place, home):
    require(command("restore", "--from", place, "--dir", home).returncode == 0, "no restore")
    with Local(restored=home) as restored:
        return seats_in(restored)


def check():
    with Local("--shape", "groups=1") as cluster:
        place, nodes = cluster.dir / "archive", cluster.replicas("seats")
        sell = lambda row: [cluster.commit_for_sure([kv("put", row, key=str(seat), value="ann")]) for seat in range(20)]
        archiver = cluster.start_archiver(place)
        for node in nodes:
            node.signal(signal.SIGSTOP)
            shutil.copytree(node.data, cluster.dir / f"old-{node.name}")
            node.signal(signal.SIGCONT)
        sell("A")
        time.sleep(4)
        exchange_disks(cluster, nodes, "new", "old")
        follow_status(cluster)
        require(until((place / "bases/000001").exists, 40), "no base followed the loss")
        exchange_disks(cluster, nodes, "old", "new")
        require(until(lambda: cluster.operate("status").returncode == 0, 30), "the newer disks do not serve")
        sell("B")
        require(seats_in(cluster) == 40, "the cluster lacks sales")
        time.sleep(10)
        cluster.stop_archiver(archiver)
        verify, seats = command("archive", "verify", place), restored_seats(place, cluster.dir / "restored")
        cluster.must("backup", "--to", place)
        require(restored_seats(place, cluster.dir / "control") == 40, "control: a new base lacks sales too")
        print("control: after another `backup`, a restore has all 40 seats")
        return seats == 40, f"the cluster has 40 seats and no loss, `verify` exits with {verify.returncode}, and a restore has {seats}"


run(check, limit_s=240)
