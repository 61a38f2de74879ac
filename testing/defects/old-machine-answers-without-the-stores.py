#!/usr/bin/env python3
"""A machine that was replaced under a vouch must deny no sale, even while no store can contradict it.

One coordinator is away while another's volume is copied to a new machine and vouched for. A seat is sold. Then every
store goes down, the leader dies, and the first machine starts again beside the one that was away. The stores return
one by one. In the control they stay up, and expose the old disks."""

import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, kv, require, run, tally
from disks import wait_until
from old_disks import Coordinators


class Machines(Coordinators):
    """A node whose data is under `other` runs on another machine, with a runtime directory of its own."""

    def _spawn(self, command, **options):
        has_moved = str(self.dir / "other/data") in command
        own = ["env", f"LEDGERLINE_RUNTIME_DIR={self.dir}/other/run"] if has_moved else []
        return super()._spawn(own + command, **options)


def story(stores):
    with Machines(3) as cluster:
        moved, away = cluster.others
        cluster.kill([away, moved])
        (cluster.dir / "other/run").mkdir(parents=True, mode=0o700)
        place = moved.command.index(str(moved.data))
        moved.command[place] = str(shutil.copytree(moved.data, cluster.dir / "other/data"))
        cluster.start([moved])
        time.sleep(1)
        vouch = [BINARY, "vouch", "--rebooted", "--yes", "--cluster", cluster.dir / "cluster.toml"]
        said = subprocess.run(vouch, capture_output=True, text=True)
        require(said.returncode == 0 and "Vouched" in said.stdout, f"`vouch` said {said.stdout}{said.stderr}")
        cluster.coordinator = cluster.leader
        require(wait_until(lambda: cluster.commit([kv("put", "block", key="2", value="x")]).ok, 10), "nothing commits")
        sale = cluster.commit([kv("put", "block", key="1", value="ann", **{"if": "absent"})])
        require(sale.ok, f"the sale got {sale}")
        cluster.sale = sale.body["id"]

        cluster.kill([cluster.leader, moved, *(node for store in stores for node in cluster.replicas(store))])
        moved.command[place] = str(moved.data)
        cluster.start([moved, away])
        outcome, wrong = cluster.ask(6)
        for store in stores:
            cluster.restart(cluster.replicas(store))
            outcome, later = cluster.ask(3)
            wrong += [f"with {store} back, {it}" for it in later]
        return not wrong, "; ".join(wrong) or f"the sale is {outcome or 'unknown'}"


def check():
    right, seen = story([])
    require(right, f"control: {seen}")
    print(f"control, with the stores up: {seen}")
    return tally("a replaced machine denied a sale", [("every store away", *story(["orders", "payments", "seats"]))])


run(check, limit_s=150)
