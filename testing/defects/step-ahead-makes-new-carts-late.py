#!/usr/bin/env python3
"""A cart that is set after most coordinators' clocks have stepped ahead lapses once its delay has elapsed.

Two clocks of three step an hour ahead. A client with a right clock then holds a seat for 3 s, and it stays held for the hour.
The controls are the same cart before the step, and one after it whose id the server makes.
"""

import time

from clocked import HOUR_S, Clocked
from cluster import kv, new_id, require, run, tally
from operated import SMALL, eventually


def lapses(site, name, **id):
    timer = {"op": "timer.set", "store": "seats", "partition": "gala", "key": name, "after_ms": 3_000, "ops": [kv("delete", "gala", key=name)]}
    began = time.monotonic()
    held = site.answer("POST", "/v1/transactions", {**id, "ops": [kv("put", "gala", key=name, value="ann"), timer]})
    require(held.ok, f"holding the seat got {held}")
    is_free = eventually(lambda: site.read(kv("get", "gala", key=name))["value"] is None, 30)
    return name, is_free, f"{'lapsed' if is_free else 'still held'} after {time.monotonic() - began:.1f} s"


def check():
    with Clocked(*SMALL) as site:
        site.form()
        require(site.serves(), "the cluster does not serve")
        require(*tally("control", [lapses(site, "before the step", id=new_id())]))
        for name in site.coordinators()[1:]:
            site.set_clock(name, HOUR_S)
        time.sleep(8)
        require(*tally("control", [lapses(site, "the server's id")]))
        return tally("carts of 3 s that did not lapse", [lapses(site, "a rightly dated id", id=new_id())])


run(check, limit_s=120)
