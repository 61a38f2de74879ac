#!/usr/bin/env python3
"""A restored cluster still reports a loss that was accepted before the base, and not cleared by then.

A decision group that is vouched for while a shard is away records a possible loss. A base leaves that kind out, so the
restored cluster's `status` exits with 0. The control is a shard's loss, in the same cluster.
"""

import shutil
import time

from archived import Local, command, until
from cluster import kv, require, run


def losses_after_a_restore(cluster, name):
    cluster.must("backup", "--to", cluster.dir / name)
    require(command("restore", "--from", cluster.dir / name, "--dir", cluster.dir / f"{name}-restored").returncode == 0, "no restore")
    with Local(restored=cluster.dir / f"{name}-restored") as restored:
        return restored.must("losses")


def check():
    with Local("--shape", "groups=1") as cluster:
        stands = lambda: cluster.operate("status").returncode == 4
        cluster.commit_for_sure([kv("put", "gala", key="1", value="ann")])
        orders = cluster.replicas("orders")
        cluster.kill(cluster.nodes)
        for witness in cluster.dir.glob("ledgerline-*/*/*-*"):
            witness.unlink()
        cluster.restart([node for node in cluster.nodes if node not in orders])
        require(until(lambda: "cannot ask orders-0" in cluster.operate("vouch", "--rebooted").stdout, 20), "no roll call waits")
        cluster.operate("vouch", "--rebooted", "--yes")
        cluster.restart(orders)
        require(until(stands, 30), "no loss was recorded")
        listed = losses_after_a_restore(cluster, "first")

        cluster.kill(orders)
        for node in orders:
            shutil.rmtree(node.data)
        cluster.restart(orders)
        vouch = lambda: [cluster.operate("vouch", "--name", it.name, "--accept-loss") for it in orders] and time.sleep(1)
        require(until(lambda: vouch() or stands(), 30), "the shard did not go on")
        require("orders-0 went on" in losses_after_a_restore(cluster, "second"), "control: a shard's loss was forgotten")
        print("control: a shard's loss is still reported")
        return "decision-0 went on" in listed, f"the old `status` exited with 4, and the restored cluster says: {listed.strip()}"


run(check, limit_s=150)
