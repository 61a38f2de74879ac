#!/usr/bin/env python3
"""A coordinator that has yet to hear of an added store must not say that it does not exist.

One coordinator is down during `store add`, and starts while the others are paused, as if it were cut off. A read of the
store gets 503 or 504 there, but its feed gets 400, which ends a consumer. In the control it has heard of the store."""

import signal
import time

from archived import Local, until
from cluster import kv, require, run, tally


def story(misses_it):
    with Local("--spares", 3) as cluster:
        *others, late = cluster.coordinators
        if misses_it:
            cluster.kill([late])
            cluster.commit_for_sure([kv("put", "gala", key="1", value="ann")])
        time.sleep(2)
        cluster.must("store", "add", "gifts:kv:1")
        gift = cluster.commit_for_sure([{**kv("put", "ann", key="1", value="card"), "store": "gifts"}])
        time.sleep(1)
        cluster.kill([late])
        for node in others:
            node.signal(signal.SIGSTOP)
        cluster.restart([late])
        cluster.coordinator = late
        require(until(lambda: cluster.call("GET", "/v1/node").ok, 10), "the coordinator did not start")
        read = cluster.read([{**kv("get", "ann", key="1"), "store": "gifts"}], timeout_ms=500)
        require(read.status in (503, 504), f"a read got {read}")
        page = cluster.call("GET", f"/v1/changes?after={gift}&stores=gifts")
        return page.status in (503, 504), page


def check():
    right, seen = story(misses_it=False)
    require(right, f"the control got {seen}")
    print(f"control, at a coordinator that knows the store: {seen}")
    return tally("a store that exists was denied", [("at one that missed `store add`", *story(misses_it=True))])


run(check)
