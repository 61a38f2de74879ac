#!/usr/bin/env python3
"""One fast clock of three must not misdate the ids that a right coordinator makes just after a restart.

All three coordinators are killed, and start again half a second apart. Meanwhile carts without ids go to one whose clock is right.
In the control they are sent five seconds later.
"""

import sys
import time
from datetime import datetime

sys.dont_write_bytecode = True
from clocked import HOUR_S, Clocked
from cluster import in_background, kv, new_id, require, run
from operated import SMALL

FAST, RIGHT, LAST = "coordinator-1", "coordinator-2", "coordinator-0"


def hold(site, delay_s):
    """How far ahead a committed cart's id is, and how late it is due."""
    time.sleep(delay_s)
    cart, sent = {"store": "seats", "partition": "gala", "key": new_id()}, time.time()
    held = site.call("POST", "/v1/transactions", {"ops": [{"op": "timer.set", **cart, "after_ms": 600_000, "ops": [kv("delete", "gala", key="1")]}]}, RIGHT)
    if held.ok:
        due = datetime.fromisoformat(site.read({"op": "timer.get", **cart})["due"]).timestamp()
        return int(held.body["id"].replace("-", "")[:12], 16) / 1000 - sent, due - sent - 600


def misdated(site, wait_s):
    for name in site.coordinators():
        site.children[name].kill()
        site.children[name].wait()
    calls = [in_background(lambda number=number: hold(site, wait_s + 0.5 + number / 20)) for number in range(30)]
    for name in (FAST, RIGHT, LAST):
        site.start(name)
        time.sleep(0.5)
    carts = [call.result() for call in calls if call.result()]
    require(carts, "no cart committed")
    wrong = [cart for cart in carts if cart[0] > 60]
    print(f"after {wait_s} s: {len(wrong)} of {len(carts)} are misdated. The worst id is {max(carts)[0]:.0f} s ahead, and its cart {max(carts)[1]:.0f} s late")
    return len(wrong)


def check():
    with Clocked(*SMALL) as site:
        site.set_clock(FAST, 2 * HOUR_S)
        site.form()
        require(site.serves(), "the cluster does not serve")
        time.sleep(3)
        require(not misdated(site, 5), "the control's ids are misdated")
        wrong = sum(misdated(site, 0) for _ in range(3))
        return not wrong, f"{wrong} ids have the date of the one fast clock"


run(check)
