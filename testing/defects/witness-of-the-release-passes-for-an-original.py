#!/usr/bin/env python3
"""One old disk of three must lose no sale, also if its backup is from before the upgrade.

As copied-witness-speaks-for-an-old-disk, but the node runs 372662da ($LEDGERLINE_OBSOLETE) when `cp -a` refreshes its
backup, and this build afterwards. Such a witness names no file, and counts as a copy only if its file was born after it was
written. A backup that is refreshed in place was born before. In the control the backup is made afresh."""

import os
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, kv, memory_mb, require, run, tally
from disks import wait_until
from old_disks import Coordinators

OBSOLETE = os.path.abspath(os.environ.get("LEDGERLINE_OBSOLETE", "target/obsolete/ledgerline"))


class Homes(Coordinators):
    """The release makes the cluster. One node has a directory of its own for all that it keeps."""

    home = None

    def _spawn(self, command, **options):
        if command[1] == "dev":
            return super()._spawn([OBSOLETE, *command[1:]], **options)
        is_at_home = self.home and str(self.home / "data") in command
        own = ["env", f"LEDGERLINE_RUNTIME_DIR={self.home}/run"] if is_at_home else []
        return super()._spawn(own + command, **options)

    def rejoin(self, node):
        self.start([node])
        require(wait_until(lambda: self.replica(node)["standing"] == "sound", 10), "the node did not rejoin")
        time.sleep(1)

    def settle(self, node):
        self.cut_power([node])
        self.home = self.dir / "home"
        (self.home / "run").mkdir(parents=True, mode=0o700)
        node.command[node.command.index(str(node.data))] = str(node.data.rename(self.home / "data"))
        self.rejoin(node)


def story(is_refreshed):
    with Homes(3) as cluster:
        old, down = cluster.others
        cluster.settle(old)
        cluster.kill([down])
        cluster.coordinator, copy = cluster.leader, cluster.dir / "copy"
        copy.mkdir()
        for _ in range(1 + is_refreshed):
            require(wait_until(lambda: cluster.commit([kv("put", "block", key="2", value="x")]).ok, 10), "nothing commits")
            time.sleep(0.05)
            subprocess.run(["cp", "-a", cluster.home / "run", cluster.home / "data", copy], check=True)
            time.sleep(1)
        cluster.sell()

        cluster.kill([old])
        shutil.rmtree(cluster.home)
        copy.rename(cluster.home)
        # This build serves beside no node of the release. The leader of the seats stays down.
        stores = [node for node in cluster.nodes if node.store and node.pid and memory_mb(node.pid, "VmRSS")]
        cluster.kill(stores)
        for node in cluster.nodes:
            node.command[0] = BINARY
        cluster.restart(stores)
        cluster.start([old, down])
        standing = cluster.replica(old)["standing"]
        outcome, wrong = cluster.ask(6)
        return not wrong, f"the old disk starts as {standing}; " + ("; ".join(wrong) or f"the sale is {outcome or 'unknown'}")


def check():
    require(os.access(OBSOLETE, os.X_OK), "set LEDGERLINE_OBSOLETE to a build of 372662da")
    right, seen = story(is_refreshed=False)
    require(right, f"control: {seen}")
    print(f"control, a first backup: {seen}")
    return tally("one old disk lost a sale", [("a backup that was refreshed", *story(is_refreshed=True))])


run(check, limit_s=120)
