#!/usr/bin/env python3
"""With six coordinators, a split must go on after a power cut that kills one machine or its disk.

The power goes while the new shards copy. One of their replicas is paused, only to time the cut. In the control every disk comes back."""

import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, Cluster, kv, require, run, tally
from disks import wait_until


class Six(Cluster):
    def _spawn(self, command, **options):
        more = {
            "dev": ["--shape", "groups=1", "--coordinator-replicas", "6", "--spares", str(SPARES)],
            "node": ["--replace-after-s", "5"],
        }
        return super()._spawn(command + more.get(command[1], []), **options)

    def sells(self):
        return self.commit([kv("put", "block", key="1", value="ann")], timeout_ms=2000).ok

    def cut_power(self):
        self.kill(self.nodes)
        for witness in self.dir.glob("ledgerline-*/*/*.*"):
            witness.unlink()

    def without(self, *names):
        return [node for node in self.nodes if node.name not in names]

    def status(self):
        text = subprocess.run(
            [BINARY, "status", "--cluster", self.dir / "cluster.toml"],
            capture_output=True,
            text=True,
        ).stdout
        return "\n".join(line for line in text.splitlines() if "waits" in line or "split" in line)


SPARES = 8


def story(fate):
    with Six() as cluster:

        def reached(stage):
            return f"stage={stage}" in (cluster.dir / "stderr").read_text()

        cluster.kill(cluster.nodes)
        cluster.restart(cluster.nodes)
        require(wait_until(cluster.sells, 10), "nothing is sold")
        time.sleep(1.5)
        victim = next(node for node in cluster.nodes if node.name == "spare-0")
        cluster._spawn(
            [BINARY, "shard", "split", "seats-0", "--cluster", cluster.dir / "cluster.toml"],
            stdout=subprocess.DEVNULL,
        )
        require(wait_until(lambda: reached("Copying"), 15, 0.001), "no copy began")
        victim.signal(signal.SIGSTOP)
        cluster.cut_power()
        require(not reached("Committed"), "the power went too late")
        if fate == "emptied":
            shutil.rmtree(victim.data)
        cluster.restart(cluster.without(victim.name) if fate == "dead" else cluster.nodes)
        require(wait_until(cluster.sells, 10), "nothing is sold after the cut")
        if wait_until(lambda: reached("Done"), 25):
            return True, "the split ended"
        return False, f"no end in 25 s. {cluster.status()}"


def check():
    right, seen = story("back")
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally(
        "splits that never end",
        [(f"one machine {fate}", *story(fate)) for fate in ("dead", "emptied")],
    )


run(check, limit_s=90)
