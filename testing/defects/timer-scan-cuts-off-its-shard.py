#!/usr/bin/env python3
"""A read within the limits must be answered, or get 413, and must not hold up others' writes.

Each item of a `timer.scan` has its partition's name, but only the scan of a whole store counts that towards the
4 MiB that a shard returns. With a long name, a request of two pages is too large for the coordinator to decode, and
gets 504 at once, however often it is sent. With five pages the shard's answer is over the 20 MiB of a frame: each
coordinator that gets it drops its connection to the shard's leader, along with other transactions' votes, and asks
again. Unrelated commits stall, and decision groups change leader. The reader needs only `read` on that partition.

The control makes the same reads of a partition with a short name."""

import sys
import time

sys.dont_write_bytecode = True
from cluster import Cluster, disturbance, kv, require, run, tally

TIMERS, AT_ONCE = 10_000, 2_000
SHORT, LONG = "carts", "carts/".ljust(512, "x")


def timer(verb, partition, **fields):
    return {"op": f"timer.{verb}", "store": "seats", "partition": partition, **fields}


def dropped_connections(cluster):
    return sum(log.read_text().count("is too large") for log in (cluster.dir / "logs").glob("coordinator*"))


def scans(cluster, partition):
    for first in range(0, TIMERS, AT_ONCE):
        lapse = [kv("delete", "gala", key="1")]
        names = range(first, first + AT_ONCE)
        cluster.must_commit([timer("set", partition, key=f"{n:05}", after_ms=3_600_000, ops=lapse) for n in names])
    cases = []
    for pages in (2, 5):
        before = dropped_connections(cluster)

        def read():
            began = time.monotonic()
            return cluster.read([timer("scan", partition, limit=TIMERS)] * pages), time.monotonic() - began

        seen = disturbance(cluster, kv("put", "opera", key="1", value="sold"), read)
        require(seen.result, "the read never ended")
        (reply, took_s), dropped = seen.result, dropped_connections(cluster) - before
        is_right = reply.status in (200, 413) and not dropped
        cases.append((f"{pages} pages", is_right, f"{reply} in {took_s:.1f} s; {dropped} connections dropped, {seen}"))
    return cases


def check():
    with Cluster() as cluster:
        control = scans(cluster, SHORT)
        require(all(right for _, right, _ in control), f"the control gave {control}")
        print("control:", "; ".join(f"{name}: {seen}" for name, _, seen in control))
        return tally("reads that were neither answered nor rejected", scans(cluster, LONG))


run(check, limit_s=120)
