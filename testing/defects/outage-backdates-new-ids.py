#!/usr/bin/env python3
"""No minority of wrong clocks misdates an id that the server makes, or has a timer fire early.

Two restarted coordinators, of which one has a clock that is hours slow, date new ids by a decision group's log,
which is behind by the length of the outage. A cart that is held under such an id loses that much of its time.

The control has the same outage with right clocks.
"""

import time

from clocked import HOUR_S, Clocked
from cluster import in_background, kv, require, run
from operated import SMALL

OUTAGE_S = CART_S = 30


def trial(offset_s):
    with Clocked(*SMALL) as site:
        site.form()
        require(site.commit(kv("put", "gala", key="0", value="bob")).ok, "a sale failed")
        time.sleep(2)
        site.stop(*site.coordinators())
        time.sleep(OUTAGE_S)
        site.set_clock("coordinator-1", offset_s)
        site.start("coordinator-1", "coordinator-2")
        site.read(kv("get", "gala", key="0"))
        time.sleep(1)
        lapse = {"op": "timer.set", "store": "seats", "partition": "gala", "key": "cart", "after_ms": 1000 * CART_S, "ops": [kv("delete", "gala", key="1")]}
        sent = time.time()
        held = site.call("POST", "/v1/transactions", {"ops": [kv("put", "gala", key="1", value="ann"), lapse]})
        if not held.ok:
            require(offset_s and held.status >= 500, f"holding the seat got {held}")
            return True, f"without a date, the commit gets {held}"
        age_s = sent - int(held.body["id"].replace("-", "")[:12], 16) / 1000
        site.start("coordinator-0")
        time.sleep(5)
        is_held = site.read(kv("get", "gala", key="1"))["value"] == "ann"
        return is_held and abs(age_s) < 5, f"the id is {age_s:.0f} s old, and after 5 s a cart of {CART_S} s {'is held' if is_held else 'has lapsed'}"


def check():
    control = in_background(lambda: trial(0))
    try:
        return trial(-9 * HOUR_S)
    finally:
        require(control.result()[0], f"the control failed: {control.result()[1]}")


run(check, limit_s=120)
