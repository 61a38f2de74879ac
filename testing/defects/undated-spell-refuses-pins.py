#!/usr/bin/env python3
"""A snapshot from the last 30 s can be pinned, also while commits have no date.

One coordinator of three is down, and another's clock is 2 s slow. From 30 s into that spell, a snapshot of a
moment ago gets 410, though it can still be read.

The control has the same outage with right clocks.
"""

import time

from clocked import Clocked
from cluster import in_background, kv, require, run
from operated import SMALL


def trial(offset_s):
    with Clocked(*SMALL) as site:
        site.set_clock("coordinator-1", offset_s)
        site.form()
        require(site.serves() and site.commit(kv("put", "gala", key="1", value="ann")).ok, "the cluster does not serve")
        time.sleep(2)
        site.stop("coordinator-0")
        time.sleep(38)
        read, pins = {"reads": [kv("get", "gala", key="1")]}, []
        for number in range(5):
            snapshot = site.answer("POST", "/v1/reads", read).body["snapshot"]
            pins.append(site.answer("PUT", f"/v1/pins/report-{number}", {"ttl_s": 600, "snapshot": snapshot}))
            require(site.answer("POST", "/v1/reads", read | {"snapshot": snapshot}).ok, "the snapshot cannot be read")
        return all(it.ok for it in pins), f"pins of snapshots of a moment ago got {[it.status for it in pins]}"


def check():
    control = in_background(lambda: trial(0))
    try:
        return trial(-2)
    finally:
        require(control.result()[0], f"the control failed: {control.result()[1]}")


run(check, limit_s=120)
