#!/usr/bin/env python3
"""`busy` means a full queue, or a key that stayed locked for two seconds (docs/api.md). Otherwise one waits in line (docs/guide.md).

Each buyer takes one of a block's 1,000 seats, and holds it for a fraction of a second. Two commits then get `busy`, try after try:
one that writes all of those seats, and an interactive one whose scan with `where` no sale changes. Whenever such a commit
meets a key that it has not met before, it gives up its places for all the others.

As in two-busy-keys-starve.py, two other stores are paused in turn for 180 ms, so that the sales do not all end together. In the
control the load is the same, and each commit needs only 3 keys.
"""

import contextlib
import signal
import threading
import time

from cluster import Cluster, doc, kv, ledger, require, run, transfer
from steady import Steady

PAUSE_S, OVERLAP_S, TRIES, SEATS = 0.08, 0.05, 6, 1000


@contextlib.contextmanager
def paused_in_turn(one, other):
    def send(number, nodes):
        for node in nodes:
            node.signal(number)

    def alternate(running=one, paused=other):
        while not stop.is_set():
            send(signal.SIGSTOP, running)
            time.sleep(OVERLAP_S)
            send(signal.SIGCONT, paused)
            time.sleep(PAUSE_S)
            running, paused = paused, running
        send(signal.SIGCONT, one + other)

    stop, thread = threading.Event(), threading.Thread(target=alternate, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def seat(number):
    return f"{number * 1237 % SEATS:04}"


def free_seats(cluster, count):
    return cluster.commit([kv("delete", "gala/A", key=f"{it:04}") for it in range(count)], timeout_ms=15_000)


def close_unless_disputed(cluster, count):
    scan = doc("scan", "gala", where={"state": "disputed"}, before=f"{count:04}")
    read = cluster.read([scan])
    require(read.ok, f"the scan got {read}")
    return cluster.commit([doc("put", "events", key="gala", body="closed")], snapshot=read.body["snapshot"], reads=[scan], timeout_ms=15_000)


SALES = {
    "seats": lambda n: kv("put", "gala/A", key=seat(n), value="sold"),
    "orders": lambda n: doc("put", "gala", key=seat(n), body={"state": "paid"}),
    "payments": lambda _: transfer("bank", "gala", 1),
}


def trial(cluster, store, commit):
    others = [it for it in SALES if it != store]
    with contextlib.ExitStack() as on_sale:
        for parity, other in enumerate(others):
            buy = lambda n, parity=parity, other=other: {"ops": [SALES[it](2 * n + parity) for it in (store, other)]}
            on_sale.enter_context(Steady(cluster, "/v1/transactions", buy, per_second=500))
        on_sale.enter_context(paused_in_turn(*map(cluster.replicas, others)))
        time.sleep(1)
        few, many = ([commit(cluster, count) for _ in range(TRIES)] for count in (3, 1000))
    print(f"{commit.__name__}: on 3 keys {', '.join(map(str, few))}\n{commit.__name__}: on 1,000 keys {', '.join(map(str, many))}")
    require(all(it.ok for it in few), "control: the machine is too busy")
    return sum(it.reason == "busy" for it in many)


def check():
    with Cluster() as cluster:
        cluster.must_commit([ledger("open", "bank", overdraft=True), ledger("open", "gala")])
        require(free_seats(cluster, 1000).ok and close_unless_disputed(cluster, 1000).ok, "control: it fails on an idle cluster")
        busy = trial(cluster, "seats", free_seats) + trial(cluster, "orders", close_unless_disputed)
    return busy == 0, f"{busy} of {2 * TRIES} commits on 1,000 keys got `busy`"


run(check, limit_s=120)
