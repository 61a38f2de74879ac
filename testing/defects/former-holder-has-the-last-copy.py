#!/usr/bin/env python3
"""A replica's files must stay usable until its successor has a copy of its own.

`host remove` gives a replica of the seats to a spare that is paused. Both other replicas then lose their disks, so the
node that is leaving has the only copy of a sale. In the control nothing moves, and the shard refounds itself."""

import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, Cluster, kv, require, run, tally
from disks import wait_until


class Stage(Cluster):
    def _spawn(self, command, **options):
        return super()._spawn(command + (["--spares", "1"] if command[1] == "dev" else []), **options)

    def owner(self):
        seat = self.read([kv("get", "block", key="1")], timeout_ms=1000)
        return seat.ok and (seat.body["results"][0]["value"] or "nobody")


def story(moves, secure):
    with Stage(secure=secure) as cluster:
        *others, leaving = cluster.replicas("seats")
        spare = next(node for node in cluster.nodes if node.name == "spare-0")
        cluster.must_commit([kv("put", "block", key="1", value="ann")])
        time.sleep(4)
        if moves:
            spare.signal(signal.SIGSTOP)
            removal = ["host", "remove", leaving.name, "--timeout-s", "1", "--cluster", cluster.dir / "cluster.toml"]
            subprocess.run([BINARY, *removal], capture_output=True)
            require(wait_until(lambda: spare.name in cluster.groups()["seats-0"]["members"], 10), "nothing was moved")
        cluster.kill(others)
        for node in others:
            shutil.rmtree(node.data)
        cluster.restart(others)
        spare.signal(signal.SIGCONT)
        owner = wait_until(cluster.owner, 20) and cluster.owner()
        return owner == "ann", f"the seat is {owner}'s" if owner else "the shard waits"


def check():
    right, seen = story(moves=False, secure=False)
    require(right, f"control: {seen}")
    return tally("the last copy was of no use", [("plain", *story(True, False)), ("secure", *story(True, True))])


run(check, limit_s=150)
