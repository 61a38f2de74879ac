#!/usr/bin/env python3
"""A decision group on old disks must sell again once the operator has given the vouches that `status` names.

Five coordinators are backed up. They then go through four power cuts, each with one node away and `vouch --rebooted`,
which takes their term far ahead. The backups are put back, and the loss is accepted. The group believes only 4,096 terms
of what the shards tell it, so they go on ignoring it. In the control all five return from each cut, with no vouch."""

import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from cluster import BINARY, kv, require, run, tally
from disks import wait_until
from old_disks import Coordinators

CUTS = 4


class Stage(Coordinators):
    def command(self, *words):
        return subprocess.run([BINARY, *words, "--cluster", self.dir / "cluster.toml"], capture_output=True, text=True).stdout

    def sells(self, limit_s):
        return wait_until(lambda: self.commit([kv("put", "block", key="2", value="x")], timeout_ms=1000).ok, limit_s)


def story(with_vouches):
    with Stage(5) as cluster:
        nodes = [cluster.leader, *cluster.others]
        for node in nodes:
            cluster.back_up(node)
        for _ in range(CUTS):
            cluster.cut_power(nodes)
            cluster.start(nodes[:-1])
            time.sleep(1.5)
            if with_vouches:
                require("Vouched" in cluster.command("vouch", "--rebooted", "--yes"), "the vouch was refused")
                require(cluster.sells(10), "nothing sells after the vouch")
            cluster.start(nodes[-1:])
            require(cluster.sells(10), "nothing sells after the power cut")
            time.sleep(1.5)
        before = cluster.replica(nodes[0])["term"]

        cluster.cut_power(nodes)
        cluster.restore(nodes)
        cluster.start(nodes)
        for _ in range(6):
            if cluster.sells(4):
                return True, "sales go on"
            advice = [line for line in cluster.command("status").splitlines() if " waits" in line]
            for vouch in re.findall(r"`ledgerline (vouch[^`]*)`", " ".join(advice)):
                cluster.command(*vouch.split())
        after = cluster.replica(nodes[0])["term"]
        return False, f"nothing sells, the term is {after} where it was {before}, and `status` advises {advice or 'nothing'}"


def check():
    with ThreadPoolExecutor() as pool:
        (right, seen), trial = pool.map(story, (False, True))
    require(right, f"control: {seen}")
    print(f"control, with no earlier vouch: {seen}")
    return tally("the cluster stays down", [("vouched for since the backup", *trial)])


run(check, limit_s=150)
