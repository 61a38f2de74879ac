#!/usr/bin/env python3
"""A decision group that has halted on old disks must not let an archive pass the commits that it lacks.

Its leader logs a watermark for each new term of the catalog, even while its roll call holds it up. That mark says that
the log has every commit up to the present. An archiver that was behind copies it. The operator then puts the newer disks
back, as documented, and no loss is recorded. But a restore to the last sale succeeds, and lacks that group's sales.

In the control the catalog has no election."""

import shutil
import subprocess
import time

from archived import Local, command, last_line, until
from cluster import BINARY, kv, require, run, tally

SALES = 100


def exchange_disks(cluster, nodes, keep_as, take):
    cluster.kill(nodes)
    for node in nodes:
        for witness in cluster.dir.glob(f"ledgerline-*/*/{node.name}.*"):
            witness.unlink()
        node.data.rename(cluster.dir / f"{keep_as}-{node.name}")
        (cluster.dir / f"{take}-{node.name}").rename(node.data)
    cluster.restart(nodes)


def story(has_an_election):
    with Local("--shape", "coordinators=6,groups=2", "--coordinator-replicas", 3) as cluster:
        groups = cluster.groups()
        catalog = groups["catalog"]
        members = next(it["members"] for it in groups.values() if it["kind"] == "decision" and not {*it["members"]} & {*catalog["members"]})
        nodes = [node for node in cluster.nodes if node.name in members]
        cluster.coordinator = next(node for node in cluster.coordinators if node not in nodes)
        place = cluster.dir / "archive"
        cluster.stop_archiver(cluster.start_archiver(place))
        cluster.kill(nodes)
        for node in nodes:
            shutil.copytree(node.data, cluster.dir / f"old-{node.name}")
        cluster.restart(nodes)
        require(until(lambda: cluster.operate("status").returncode == 0, 15), "the group did not come back")
        last = [cluster.commit_for_sure([kv("put", "gala", key=str(seat), value="ann")]) for seat in range(SALES)][-1]
        time.sleep(1)

        exchange_disks(cluster, nodes, keep_as="new", take="old")
        require(until(lambda: "halted" in cluster.operate("status").stdout.lower(), 15), "the group did not halt")
        if has_an_election:
            name = cluster.groups()["catalog"]["leader"]
            leader = [node for node in cluster.nodes if node.name == name]
            cluster.kill(leader)
            cluster.restart(leader)
        time.sleep(2)
        archiver = cluster._spawn([BINARY, "archive", "--to", place, "--cluster", cluster.file], stdout=subprocess.DEVNULL)
        time.sleep(7)
        require(has_an_election or cluster.groups()["catalog"]["term"] == catalog["term"], "control: the catalog had an election")

        exchange_disks(cluster, nodes, keep_as="old", take="new")
        require(until(lambda: cluster.operate("status").returncode == 0, 15), "the newer disks do not serve")
        require(len(cluster.must("export", "seats").splitlines()) == SALES, "the cluster lacks sales")
        time.sleep(4)
        cluster.stop_archiver(archiver)
        restore = command("restore", "--from", place, "--at", last, "--dir", cluster.dir / "restored")
        if restore.returncode != 0:
            return True, f"the restore is refused: {last_line(restore)}"
        cluster.kill(cluster.nodes)
        with Local(restored=cluster.dir / "restored") as restored:
            seats = len(restored.must("export", "seats").splitlines())
        return seats == SALES, f"a restore to the last of {SALES} sales has {seats}"


def check():
    right, seen = story(has_an_election=False)
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally("a restore lacks sales", [("the catalog's leader restarts", *story(has_an_election=True))])


run(check, limit_s=120)
