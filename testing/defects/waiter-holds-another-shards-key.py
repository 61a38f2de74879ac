#!/usr/bin/env python3
"""One who waits in line for a key holds nothing (docs/guide.md, Hot keys).

`payments` is paused, so two purchases hang: one holds a seat for a moment, and the other an order for 3 s. A third transaction
needs both keys, and not `payments`. It takes the seat when that comes free, and keeps it while it waits for the order. A buyer
who wants only that seat waits too.

In the control nobody holds the seat at first.
"""

import http.client
import re
import signal
import time

from cluster import Cluster, doc, in_background, kv, ledger, new_id, require, run, transfer

SEAT, ORDER, PAY = kv("put", "gala/A", key="12", value="sold"), doc("put", "ann", key="order", body={}), transfer("ann", "gala", 1)


def send(cluster, store, number):
    for node in cluster.replicas(store):
        node.signal(number)


def states(cluster, id, store):
    found = []
    for node in cluster.replicas(store):
        connection = http.client.HTTPConnection(*node.address, timeout=5)
        connection.request("GET", "/v1/node/locks")
        found += re.findall(rf'"{id}","state":"(\w+)"', connection.getresponse().read().decode())
    return found


def trial(is_seat_held):
    with Cluster() as cluster:
        cluster.must_commit([ledger("open", "ann", overdraft=True), ledger("open", "gala"), SEAT, ORDER])
        send(cluster, "payments", signal.SIGSTOP)
        hanging = [{"id": new_id(), "ops": [it, PAY]} for it in ([ORDER, SEAT] if is_seat_held else [ORDER])]
        in_background(lambda: cluster.call("POST", "/v1/batch", {"transactions": hanging}))
        time.sleep(0.2)

        # So that the seat's shard answers first.
        send(cluster, "orders", signal.SIGSTOP)
        id = new_id()
        in_background(lambda: cluster.commit([SEAT, ORDER], id=id))
        time.sleep(0.1)
        send(cluster, "orders", signal.SIGCONT)
        time.sleep(0.1)
        if is_seat_held:
            cluster.call("POST", f"/v1/transactions/{hanging[1]['id']}/resolve")
        time.sleep(0.4)

        seen = {store: states(cluster, id, store) for store in ("seats", "orders")}
        start = time.monotonic()
        reply, took = cluster.commit([SEAT]), time.monotonic() - start
    require(seen["orders"] == ["waiting"], f"the transaction did not wait for the order: {seen}")
    holds_nothing = not seen["seats"] and took < 1
    require(holds_nothing or "voted" in seen["seats"], f"the machine is too busy: {seen}, {took:.2f} s")
    return holds_nothing, f"the waiter's locks were {seen}, and a buyer of the seat got {reply} after {took:.2f} s"


def check():
    holds_nothing, seen = trial(False)
    require(holds_nothing, f"control: {seen}")
    print(f"control: {seen}")
    return trial(True)


run(check)
