#!/usr/bin/env python3
"""The promise: "timers that wait for a shard that is away hold up no others" (crates/participant/src/leader/offers.rs).

A cart needs the orders' shard, which pauses for a few seconds as the cart falls due. Its offer times out once, and its second
waits in one queue with thousands that need the dead payments' shard. The control has the same pause, with the payments' shard up."""

import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster import Cluster, doc, kv, ledger, require, run, tally

CARTS = 20_000
PATIENCE_S = 10


def cart(name, due, *ops):
    return {"op": "timer.set", "store": "seats", "partition": name, "key": "cart", "after_ms": int((due - time.time()) * 1000), "ops": ops}


def trial(is_down):
    with Cluster() as cluster:
        due = time.time() + 8
        for start in range(0, CARTS, 1_000):
            cluster.must_commit([cart(f"buyer-{it}", due, ledger("open", f"buyer-{it}")) for it in range(start, start + 1_000)])
        lapse = cart("ann", due + 4, kv("delete", "gala", key="12"), doc("delete", "ann", key="basket"))
        cluster.must_commit([kv("put", "gala", key="12", value="held"), lapse])
        cluster.kill(cluster.replicas("payments") if is_down else [])
        require(time.time() < due, "the carts were not opened in time")
        for at, number in (due + 3, signal.SIGSTOP), (due + 8, signal.SIGCONT):
            time.sleep(max(0, at - time.time()))
            for node in cluster.replicas("orders"):
                node.signal(number)
        while time.time() < due + 70:
            seat = cluster.read([kv("get", "gala", key="12")])
            if seat.ok and not seat.body["results"][0]["value"]:
                break
            time.sleep(0.1)
        late_s = time.time() - due - 8
        return late_s < PATIENCE_S, f"a cart that does not need the payments lapsed {late_s:.1f} s after the pause"


def check():
    right, seen = trial(is_down=False)
    require(right, f"control: {seen}")
    return tally("late carts", [("control", right, seen), ("the payments' shard down", *trial(is_down=True))])


run(check, limit_s=170)
