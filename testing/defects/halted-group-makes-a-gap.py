#!/usr/bin/env python3
"""If a halted group's newer disks are put back, nothing is lost. So a running archiver must have no gap.

A decision group that has halted on old disks tells the archiver that its log is not kept. The archiver begins a new
chain at the end of every group's log, and so gives up the other groups' sales that it had yet to copy.
In the control the group is down for as long.
"""

import shutil
import signal
import time

from archived import Local, command, until
from cluster import kv, require, run


def cut_power(cluster, nodes):
    cluster.kill(nodes)
    for witness in [it for node in nodes for it in cluster.dir.glob(f"ledgerline-*/*/{node.name}.*")]:
        witness.unlink()


def exchange_disks(cluster, nodes, keep_as, take):
    for node in nodes:
        node.data.rename(cluster.dir / f"{keep_as}-{node.name}")
        (cluster.dir / f"{take}-{node.name}").rename(node.data)


def trial(boots_old_disks):
    with Local("--shape", "groups=2") as cluster:
        place, home = cluster.dir / "archive", cluster.dir / "restored"
        sell = lambda row: [cluster.commit_for_sure([kv("put", row, key=str(seat), value="ann")]) for seat in range(20)]
        members = cluster.groups()["decision-1"]["members"]
        nodes = [node for node in cluster.nodes if node.name in members]
        archiver = cluster.start_archiver(place)
        for node in nodes:
            node.signal(signal.SIGSTOP)
            shutil.copytree(node.data, cluster.dir / f"old-{node.name}")
            node.signal(signal.SIGCONT)
        start = sell("A")[-1]
        time.sleep(2)
        cut_power(cluster, nodes)
        time.sleep(3)
        sales = sell("B")
        if boots_old_disks:
            exchange_disks(cluster, nodes, "new", "old")
            cluster.restart(nodes)
            require(until(lambda: "HALTED" in cluster.operate("status").stdout, 20), "the group did not halt")
            time.sleep(6)
            cut_power(cluster, nodes)
            exchange_disks(cluster, nodes, "old", "new")
        else:
            time.sleep(8)
        cluster.restart(nodes)
        require(until(lambda: cluster.operate("status").returncode == 0, 20), "the newer disks do not serve")
        time.sleep(5)
        cluster.stop_archiver(archiver)
        require(command("restore", "--from", place, "--at", start, "--dir", home).returncode == 0, "no restore")
        listed = sum(it in (home / "undone.jsonl").read_text() for it in sales)
        code = command("restore", "--from", place, "--at", sales[10], "--dir", cluster.dir / "other").returncode
        return (listed, code) == (20, 0), f"`undone.jsonl` lists {listed} of 20 sales, and a restore at one of them exits with {code}"


def check():
    right, seen = trial(False)
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return trial(True)


run(check, limit_s=240)
