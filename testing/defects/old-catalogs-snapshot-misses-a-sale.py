#!/usr/bin/env python3
"""A machine that was replaced under a vouch must show no sold seat as free, even at a snapshot that the caller names.

One coordinator is away while another's volume is copied to a new machine and vouched for. A seat is sold. Then every store goes
down, the leader dies, and the first machine starts again beside the one that was away. A caller takes a snapshot with an empty
read, and reads the seat at it while the seats return. A shard refuses an old catalog's timestamp only if it is the read's snapshot
too, so this read finds the seat free, and is told that it is not stale. In the control the read names no snapshot."""

import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, in_background, kv, require, run, tally
from disks import wait_until
from old_disks import Coordinators


class Machines(Coordinators):
    """A node whose data is under `other` runs on another machine, with a runtime directory of its own."""

    def _spawn(self, command, **options):
        has_moved = str(self.dir / "other/data") in command
        own = ["env", f"LEDGERLINE_RUNTIME_DIR={self.dir}/other/run"] if has_moved else []
        return super()._spawn(own + command, **options)


def story(names_it):
    with Machines(3) as cluster:
        moved, away = cluster.others
        cluster.kill([away, moved])
        (cluster.dir / "other/run").mkdir(parents=True, mode=0o700)
        place = moved.command.index(str(moved.data))
        moved.command[place] = str(shutil.copytree(moved.data, cluster.dir / "other/data"))
        cluster.start([moved])
        time.sleep(1)
        vouch = [BINARY, "vouch", "--rebooted", "--yes", "--cluster", cluster.dir / "cluster.toml"]
        said = subprocess.run(vouch, capture_output=True, text=True, check=False)
        require(said.returncode == 0 and "Vouched" in said.stdout, f"`vouch` said {said.stdout}{said.stderr}")
        cluster.coordinator = cluster.leader
        require(wait_until(lambda: cluster.commit([kv("put", "block", key="1", value="free")]).ok, 10), "nothing commits")
        cluster.must_commit([kv("put", "block", key="0", value="ann")])
        time.sleep(1)

        stores = [node for node in cluster.nodes if node.store]
        cluster.kill([cluster.leader, moved])
        for node in stores:
            node.signal(signal.SIGSTOP)
        moved.command[place] = str(moved.data)
        cluster.start([moved, away])
        if not wait_until(lambda: cluster.read([], timeout_ms=500).ok, 10):
            return True, "no snapshot is given"
        fields = {"snapshot": cluster.read([]).body["snapshot"]} if names_it else {}
        reads = [in_background(lambda: cluster.read([kv("get", "block", key="0")], timeout_ms=4000, **fields)) for _ in range(3)]
        time.sleep(0.5)
        for node in cluster.replicas("seats"):
            node.signal(signal.SIGCONT)
        replies = [it.result() for it in reads]
        wrong = [it.body for it in replies if it.ok and it.body["results"][0]["value"] != "ann"]
        return not wrong, f"it was told {wrong[0] if wrong else replies[0]}"


def check():
    right, seen = story(False)
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally("a read missed a sale", [(f"named snapshot {it}", *story(True)) for it in (1, 2)])


run(check, limit_s=120)
