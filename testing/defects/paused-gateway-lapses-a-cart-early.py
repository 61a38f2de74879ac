#!/usr/bin/env python3
"""A timer must count from its call at the earliest, even if its coordinator was paused just before.

A turn reads the clock first, and takes the requests last. If the node is paused in between, a cart that is sent during the
pause counts from before it, unless its id is later. Every clock is right. In the control the pauses end before the calls."""

import json
import os
import signal
import subprocess
import time
from datetime import datetime
from pathlib import Path

from archived import Local, until
from cluster import BINARY, encode, kv, require, run, tally
from wrong_clocks import id_made

CART_S, PAUSE_S = 3, 0.8
LOAD = """
accounts = 5_000
events = 100
blocks = 50
block_seats = 100
sellout = "replace"

[[phase]]
seconds = 90
rate = 5_000
reads = 5_000
"""


def pause_in_a_turn(node):
    """It only chooses the moment, so that fewer pauses are needed: one at which the core thread is in no system call."""
    for _ in range(100):
        node.signal(signal.SIGCONT)
        time.sleep(0.003)
        node.signal(signal.SIGSTOP)
        time.sleep(0.003)
        try:
            if Path(f"/proc/{node.pid}/syscall").read_text().startswith("-1"):
                return
        except OSError:
            return


def hold_carts(cluster, node, is_paused):
    """Returns when the calls began, and each cart's due date and name."""
    cluster.coordinator = node
    calls = [(cluster.connect(), id_made(60)) for _ in range(8)]
    for connection, _ in calls:
        connection.request("GET", "/readyz")
        connection.getresponse().read()
    pause_in_a_turn(node)
    time.sleep(PAUSE_S)
    if not is_paused:
        node.signal(signal.SIGCONT)
        time.sleep(0.3)
    began = time.time()
    for connection, name in calls:
        timer = {"op": "timer.set", "store": "seats", "partition": "carts", "key": name, "after_ms": 1000 * CART_S}
        ops = [kv("put", "gala", key=name, value="ann"), {**timer, "ops": [kv("delete", "gala", key=name)]}]
        connection.request("POST", "/v1/transactions", encode({"id": name, "ops": ops}))
    node.signal(signal.SIGCONT)
    held = [name for connection, name in calls if json.load(connection.getresponse()).get("outcome") == "committed"]
    timers = cluster.read([{"op": "timer.get", "store": "seats", "partition": "carts", "key": name} for name in held])
    found = zip(timers.body.get("results", []), held)
    return began, [(datetime.fromisoformat(it["due"]).timestamp(), name) for it, name in found if it["due"]]


def search(cluster, is_paused, limit_s):
    end, tries = time.monotonic() + limit_s, 0
    while time.monotonic() < end:
        began, carts = hold_carts(cluster, cluster.coordinators[0], is_paused)
        tries += bool(carts)
        if carts and min(carts)[0] < began + CART_S - PAUSE_S / 2:
            due, name = min(carts)
            require(until(lambda key=name: cluster.must_read(kv("get", "gala", key=key))["value"] is None, 10), "it never lapsed")
            return False, f"at pause {tries}, a cart of {CART_S} s was due {due - began:.2f} s after its call, and gone after {time.time() - began:.2f}"
    require(tries >= 3, "hardly a cart was held")
    return True, f"no cart was early in {tries} pauses"


def check():
    with Local() as cluster:
        # A busy node that has one core is more often in the middle of a turn.
        pid, core = cluster.coordinators[0].pid, {min(os.sched_getaffinity(0))}
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), core)
        (cluster.dir / "load.toml").write_text(LOAD)
        load = cluster._spawn([BINARY, "bench", "--cluster", cluster.file, cluster.dir / "load.toml"], stdout=subprocess.DEVNULL)
        time.sleep(3)
        require(load.poll() is None, f"the load ended: {(cluster.dir / 'stderr').read_text()[-300:]}")
        right, seen = search(cluster, False, 12)
        require(right, f"control: {seen}")
        print(f"control: {seen}")
        return tally("a cart lapsed early", [("sent during a pause", *search(cluster, True, 55))])


run(check, 90)
