#!/usr/bin/env python3
"""After a power cut that kills one machine, six coordinators must resume by themselves.

The coordinators boot first, and their processes are restarted once before the stores are up. The control has no restart."""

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


SPARES = 0


def story(restarts):
    with Six() as cluster:
        require(wait_until(cluster.sells, 10), "nothing is sold")
        time.sleep(1)
        cluster.cut_power()
        rest = cluster.without("coordinator-5", "seats-0a")
        coordinators = [node for node in rest if node.name.startswith("coordinator")]
        cluster.restart(coordinators)
        time.sleep(3)
        if restarts:
            cluster.kill(coordinators)
        cluster.restart([node for node in rest if not node.pid])
        began = time.monotonic()
        if wait_until(cluster.sells, 20):
            return True, f"a sale after {time.monotonic() - began:.1f} s"
        return False, f"no sale in 20 s. {cluster.status()}"


def check():
    right, seen = story(restarts=False)
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally(
        "power cuts after which a shard waits", [("with a restart", *story(restarts=True))]
    )


run(check)
