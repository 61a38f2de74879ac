#!/usr/bin/env python3
"""The same read at the same snapshot always answers the same, page ends too (docs/api.md: Reading).

A page of `timer.scan` without a partition ends by what the shard has in memory, and by rows that its snapshot does not
see. Here one has three timers. After plain keys have been written in other partitions, the same read at the same
snapshot has fewer, or none, and another `next`, and `stale` is false. Following `next` still gives every timer once.

The controls are the same read again before those writes, and a scan of one partition after them."""

import sys

sys.dont_write_bytecode = True
from cluster import Cluster, kv, require, run, tally

PARTITIONS, AT_ONCE = 100_000, 4_000


def page(cluster, snapshot, **fields):
    found = cluster.must_read({"op": "timer.scan", "store": "seats", "limit": 3, **fields}, snapshot=snapshot)
    return [it["partition"] for it in found["items"]], found["next"]


def check():
    with Cluster() as cluster:
        cart = {"op": "timer.set", "store": "seats", "key": "cart", "after_ms": 3_600_000, "ops": [kv("delete", "gala", key="1")]}
        cluster.must_commit([{**cart, "partition": f"p{n}"} for n in range(6)])
        snapshot = cluster.read([]).body["snapshot"]
        whole, one = page(cluster, snapshot), page(cluster, snapshot, partition="p0")
        require(len(whole[0]) == 3 and page(cluster, snapshot) == whole, "the control gave another page")
        for first in range(0, PARTITIONS, AT_ONCE):
            cluster.must_commit([kv("put", f"{n:x}", key="k", value="") for n in range(first, first + AT_ONCE)])
        require(page(cluster, snapshot, partition="p0") == one, "one partition's page has changed")
        again = page(cluster, snapshot)
        return tally("pages that changed", [("the store's first page", again == whole, f"{whole}, and then {again}")])


run(check)
