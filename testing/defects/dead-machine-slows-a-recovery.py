#!/usr/bin/env python3
"""After a power cut that kills one machine, sales must resume within 5 s on disks whose syncs take 180 ms.
So must they if that machine comes back too.

Each sync is delayed by `strace`. In the control it is dead, and syncs take 1 ms more."""

import os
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


SPARES, SYNC_MS = 0, int(os.environ.get("SYNC_MS", 180))


def story(*dead, sync_ms=SYNC_MS):
    with Six() as cluster:
        require(wait_until(cluster.sells, 10), "nothing is sold")
        time.sleep(1)
        cluster.cut_power()
        strace = [
            "strace",
            "-Dfqq",
            "--seccomp-bpf",
            "-o",
            os.devnull,
            "-e",
            "trace=fsync,fdatasync",
        ]
        for node in cluster.nodes:
            node.command = [
                *strace,
                "-e",
                f"inject=fsync,fdatasync:delay_exit={sync_ms}ms",
                *node.command,
            ]
        cluster.restart(cluster.without(*dead))
        require(
            wait_until(lambda: cluster.call("GET", "/v1/node").body.get("replicas"), 10, 0.01),
            "no node starts",
        )
        began = time.monotonic()
        wait_until(cluster.sells, 25)
        took = time.monotonic() - began
        require(dead or took <= 8, f"with every machine back, {took:.1f} s is more than this bug explains")
        return took <= 5, f"a sale after {took:.1f} s"


def check():
    right, seen = story("coordinator-5", "seats-0a", sync_ms=1)
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally(
        "late recoveries",
        [("every machine back", *story())]
        + [("one machine dead", *story("coordinator-5", "seats-0a")) for _ in range(3)],
    )


run(check, limit_s=100)
