#!/usr/bin/env python3
"""While a decision group is down, shards serve every key but those of its transactions.

One plain sale of a seat is in doubt, and no timer is. A `timer.scan` of the store, by which failed timers are found,
then gets 504 for as long as the group is away. If a cart is in doubt instead, so does the first page of its partition's
timers, though that ends long before the cart. Other scans were cured of that: see `page-waits-for-a-key-beyond-its-limit`.

The controls are the same reads before the outage, and during it a scan of the timers after the cart."""

import sys

sys.dont_write_bytecode = True
from closed_group import Scene
from cluster import kv, require, run, tally


def cart(key):
    lapse = [kv("delete", "gala", key=key)]
    return {"op": "timer.set", "store": "seats", "partition": "carts", "key": key, "after_ms": 3_600_000, "ops": lapse}


def page(site, name, **fields):
    answer = site.call("/v1/reads", {"reads": [{"op": "timer.scan", "store": "seats", "limit": 5, **fields}]})
    return name, "results" in answer, answer.get("status", 200 if answer else "no answer")


def beside(in_doubt, name, **fields):
    with Scene("seats:kv:1") as site:
        site.form()
        stocked = site.commit(*(cart(f"{it:02}") for it in range(0, 60, 2)))
        require(stocked == "committed", f"the timers were not set: {stocked}")
        require(*tally("control", [page(site, "before the outage", **fields)]))
        site.stop_the_deciders("seats-0", {"ops": [in_doubt]})
        require(*tally("control", [page(site, "the timers after 51", partition="carts", after="51")]))
        return page(site, name, **fields)


def check():
    sale = kv("put", "opera", key="1", value="sold")
    cases = [
        beside(sale, "the store's timers, beside a seat in doubt"),
        beside(cart("51"), "the first five carts, beside cart 51 in doubt", partition="carts"),
    ]
    return tally("scans of timers that waited for another key", cases)


run(check, limit_s=170)
