#!/usr/bin/env python3
"""Additions wait for each other only if a bound depends on it (docs/guide.md), and a key belongs first to its waiters.

Buyers take ten places from a counter and give them back, while a large order asks for about what is left. One addition
of 1 is in doubt, because its decision group is down. All else is in tens, so no answer depends on it. Yet it lets
every newcomer pass the large order, which waits for as long as they keep coming.

The two shards of `orders` take turns to pause for 90 ms, as slow disks would, so some buyer is always undecided.

In the control the addition in doubt is to another counter.
"""

import signal
import threading
import time

from closed_group import CATALOG, Scene
from cluster import in_background, kv, require, run

BUYERS, BATCH, STOCK, ORDERS = 24, 10, 1000, 8


def add(counter, delta):
    return kv("add", counter, key="left", delta=delta, min=0)


def trial(site, counter):
    done = threading.Event()

    def buy(buyer):
        held, note = 0, {"op": "doc.put", "store": "orders", "body": 1}
        while not done.is_set():
            deltas = [10] * held + [-10] * -held + [-10, 10] * (BATCH // 2)
            notes = ({**note, "partition": str(buyer), "key": str(it)} for it in range(len(deltas)))
            batch = [{"ops": [add(counter, delta), it]} for delta, it in zip(deltas, notes)]
            answer = site.call("/v1/batch", {"transactions": batch}, CATALOG[buyer % 3])
            require("results" in answer, f"a batch got {answer}")
            held -= sum(deltas[it["index"]] for it in answer["results"] if it.get("outcome") == "committed") // 10

    def slow_down():
        leaders = [site.leader([f"orders-{shard}{it}" for it in "abc"]) for shard in (0, 1)]
        while not done.wait(0.03):
            site.signal(leaders[:1], signal.SIGSTOP)
            time.sleep(0.03)
            site.signal(leaders[1:], signal.SIGCONT)
            leaders.reverse()
        site.signal(leaders, signal.SIGCONT)

    jobs = [in_background(slow_down)] + [in_background(lambda it=it: buy(it)) for it in range(BUYERS)]
    time.sleep(2)
    size, orders = STOCK - 20, []
    for _ in range(ORDERS):
        start = time.monotonic()
        orders.append((site.commit(add(counter, -size)), round(time.monotonic() - start, 2)))
        if orders[-1][0] == "committed":
            require(site.commit(add(counter, size)) == "committed", "an order could not be given back")
        time.sleep(0.7)
    done.set()
    for job in jobs:
        job.result()
    print(counter, orders)
    starved = sum(outcome not in ("committed", "out_of_bounds") for outcome, _ in orders)
    return starved == 0, f"{starved} of {ORDERS} large orders starved, and the slowest took {max(took for _, took in orders)} s"


def check():
    with Scene("seats:kv:1", "orders:documents:2") as site:
        site.form()
        require(site.commit(add("jazz", STOCK), add("gala", STOCK)) == "committed", "the counters were not stocked")
        site.stop_the_deciders("seats-0", {"ops": [add("gala", 1)]})
        is_fair, seen = trial(site, "jazz")
        require(is_fair, f"control: {seen}")
        print(f"control: {seen}")
        return trial(site, "gala")


run(check, limit_s=170)
