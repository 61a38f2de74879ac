#!/usr/bin/env python3
"""One fast clock of three neither delays the carts of a coordinator whose clock is right, nor misdates its ids.

One coordinator is down, and another's clock has been fast all along. The third, which gets every call, is paused
for 1.7 s. Later both restart.

The control is the same cart before the pause.
"""

import signal
import time
from datetime import datetime

from clocked import HOUR_S, Clocked
from cluster import in_background, kv, new_id, require, run, tally
from operated import SMALL

FAST, RIGHT = "coordinator-1", "coordinator-2"


def hold(site):
    require(site.commit(kv("put", "gala", key=new_id(), value="bob")).ok, "a sale without a timer failed")
    cart, sent = {"store": "seats", "partition": "gala", "key": new_id()}, time.time()
    held = site.call("POST", "/v1/transactions", {"ops": [{"op": "timer.set", **cart, "after_ms": 600_000, "ops": [kv("delete", "gala", key="1")]}]}, RIGHT)
    if not held.ok:
        return False, f"a sale commits, but a cart gets {held}"
    due_s = datetime.fromisoformat(site.read({"op": "timer.get", **cart})["due"]).timestamp() - sent
    ahead_s = int(held.body["id"].replace("-", "")[:12], 16) / 1000 - sent
    return abs(due_s - 600) < 10 and abs(ahead_s) < 10, f"a cart of 600 s is due in {due_s:.0f} s, and its id is {ahead_s:.0f} s ahead"


def trial(hours):
    with Clocked(*SMALL) as site:
        site.set_clock(FAST, hours * HOUR_S)
        site.form()
        require(site.serves(), "the cluster does not serve")
        time.sleep(2)
        site.stop("coordinator-0")
        time.sleep(4)
        is_right, seen = hold(site)
        require(is_right, f"control: {seen}")
        site.children[RIGHT].send_signal(signal.SIGSTOP)
        time.sleep(1.7)
        site.children[RIGHT].send_signal(signal.SIGCONT)
        time.sleep(6)
        cases = [(f"{hours} h fast, after the pause", *hold(site))]
        site.stop(FAST, RIGHT)
        site.start(FAST, RIGHT)
        time.sleep(5)
        # Beyond three hours, docs/operations.md says that carts wait after a start.
        return cases + ([(f"{hours} h fast, after the restart", *hold(site))] if hours < 3 else [])


def check():
    far = in_background(lambda: trial(9))
    try:
        near = trial(2)
    finally:
        far.exception()
    return tally("carts that are late, refused or misdated", near + far.result())


run(check, limit_s=120)
