#!/usr/bin/env python3
"""`GET /v1/locks` and `ledgerline locks` list who holds keys and who waits for them (docs/api.md: Operating).

A checkout holds the last two seats and a cart's timer, while the ledger is frozen. A claim then waits for those seats
until it gets `busy`, but is not listed. A payment that waits for the timer is listed under a partition and a key that do
not exist: the timer's hidden row, with U+FFFD after the partition and a `t` before the key.

The control is a conditional put that waits for one of the seats."""

import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster import Cluster, in_background, kv, ledger, new_id, require, run, tally, transfer

CART = {"store": "seats", "partition": "carts", "key": "order-1"}


def check():
    with Cluster() as cluster:
        seats = [kv("put", "gala", key=key, value="free") for key in ("A1", "A2")]
        cart = {"op": "timer.set", **CART, "after_ms": 3_600_000, "ops": [kv("delete", "gala", key="B1")]}
        cluster.must_commit([*seats, cart, ledger("open", "ann", overdraft=True), ledger("open", "gala")])
        claim = kv("claim", "gala", count=2, value="sold", **{"from": "free"})
        cancel = {"op": "timer.cancel", **CART}
        for node in cluster.replicas("payments"):
            node.signal(signal.SIGSTOP)
        holder = in_background(lambda: cluster.commit([claim, cancel, transfer("ann", "gala", 1)]))
        time.sleep(0.3)
        put = kv("put", "gala", key="A1", value="sold", **{"if": {"equals": "free"}})
        waiters = {name: (new_id(), op) for name, op in (("put", put), ("claim", claim), ("cancel", cancel))}
        jobs = [in_background(lambda it=it: cluster.commit([it[1]], id=it[0])) for it in waiters.values()]
        time.sleep(0.7)
        locks = cluster.call("GET", "/v1/locks").body.get("locks", [])
        require(all(job.result().reason == "busy" for job in jobs), f"they got {[str(job.result()) for job in jobs]}")
        require(holder.result().reason == "unavailable", f"the holder got {holder.result()}")
        keys = {name: [it["keys"] for it in locks if it["transaction"] == id] for name, (id, _) in waiters.items()}
        require(keys["put"] == [[["gala", "A1"]]], f"the control is listed with {keys['put']}")
        partitions = {partition for listed in keys["cancel"] for partition, _ in listed}
        return tally(
            "waiters that were left out or misnamed",
            [
                ("the claim", bool(keys["claim"]), f"is listed with {keys['claim']!a}"),
                ("the cancellation", bool(keys["cancel"]) and partitions <= {"carts"}, f"is listed with {keys['cancel']!a}"),
            ],
        )


run(check)
