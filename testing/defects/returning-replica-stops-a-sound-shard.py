#!/usr/bin/env python3
"""A shard that has lost nothing must go on selling when its absent replica comes back.

Two of its three nodes die at once. The third lacks their last log entry, but no sale, and is healed with the only spare.
Later the power goes, and the cluster resumes by itself. Then both dead nodes return, with the disks that they had.
No disk is ever lost, copied or damaged. The control has no power cut."""

import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, Cluster, kv, require, run, tally
from disks import wait_until


class Healing(Cluster):
    def _spawn(self, command, **options):
        return super()._spawn(
            command
            + (
                ["--shape", "groups=1", "--coordinator-replicas", "6", "--spares", "1"]
                if command[1] == "dev"
                else ["--replace-after-s", "5"]
            ),
            **options,
        )

    def sells(self):
        return self.commit([kv("put", "block", key="1", value="ann")], timeout_ms=500).ok

    def seats(self):
        return self.groups().get("seats-0", {})

    def status(self):
        text = subprocess.run(
            [BINARY, "status", "--cluster", self.dir / "cluster.toml"],
            capture_output=True,
            text=True,
        ).stdout
        return "\n".join(line for line in text.splitlines() if "seats-0" in line)


def story(cuts_power):
    with Healing() as cluster:
        cluster.kill(cluster.nodes)
        cluster.restart(cluster.nodes)
        require(wait_until(cluster.sells, 10), "nothing is sold")
        time.sleep(2)
        *pair, survivor = cluster.replicas("seats")
        # The survivor misses an election.
        cluster.kill([survivor, *pair])
        cluster.restart(pair)
        require(
            wait_until(lambda: cluster.read([kv("get", "block", key="1")], timeout_ms=500).ok, 10),
            "the pair does not serve",
        )
        time.sleep(0.5)
        cluster.kill(pair)
        cluster.restart([survivor])
        require(wait_until(cluster.sells, 20), "the shard is not healed")
        time.sleep(3)
        if cuts_power:
            up = [node for node in cluster.nodes if node.pid]
            cluster.kill(up)
            for witness in cluster.dir.glob("ledgerline-*/*/*.*"):
                witness.unlink()
            cluster.restart(up)
            require(wait_until(cluster.sells, 15), "nothing is sold after the power cut")
        print(f"it sells in term {cluster.seats().get('term')}")
        cluster.restart(pair)
        time.sleep(3)
        if wait_until(cluster.sells, 20):
            return True, "it sells"
        print(cluster.status())
        return False, "no sale in 20 s, with every node up"


def check():
    right, seen = story(cuts_power=False)
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally("returns that stopped the shard", [("after a power cut", *story(cuts_power=True))])


run(check, limit_s=88)
