#!/usr/bin/env python3
"""A shard whose live data fits its disks must recover by itself from one absence at a time.

Orders are overwritten on three disks of 220 MB, and a replica is away for 8 s. Sometimes the replicas' own
writes then fill the disks: the shard refuses writes for good, or a replica never finishes its copy.
"""

import random
import time

from cluster import Cluster, doc, in_background, run
from disks import (
    enter_own_mounts, fullness, give_small_disks, is_sound, must_store, order, replica, shorten_retention, storage,
    wait_until,
)

DISK_MB, ORDERS = 220, 140


def check():
    with Cluster() as cluster:
        shorten_retention(cluster, 5)
        nodes = cluster.replicas("orders")
        give_small_disks(cluster, nodes, DISK_MB)
        must_store(cluster, [f"p{number}" for number in range(ORDERS)])
        is_loading = True

        def overwrite():
            while is_loading:
                reply = cluster.commit(order(f"p{random.randrange(ORDERS)}"), timeout_ms=8000)
                time.sleep(0.05 if reply.ok else 0.3)

        def is_well():
            is_writable = cluster.commit([doc("put", "small", key="0", body=1)], timeout_ms=2000).ok
            applied = [replica(node).get("applied_index", 0) for node in nodes]
            is_level = max(applied) - min(applied) < 3
            return is_writable and is_level and all(is_sound(it) and not storage(it, "disk_short") for it in nodes)

        writers = [in_background(overwrite) for _ in range(4)]
        time.sleep(5)
        for node in nodes:
            cluster.kill([node])
            time.sleep(8)
            cluster.restart([node])
            time.sleep(2)
            if not wait_until(lambda: all(map(is_sound, nodes)), 10):
                break
        is_loading = False
        for writer in writers:
            writer.result()
        has_recovered = wait_until(is_well, 30, 0.5)
        disks = ", ".join(f"{fullness(node):.0%}" for node in nodes)
        state = "has recovered" if has_recovered else "refuses writes or lacks a replica after 30 s without load"
        return has_recovered, f"the shard {state}, with disks at {disks}"


enter_own_mounts()
run(check, limit_s=130)
