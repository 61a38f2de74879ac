#!/usr/bin/env python3
"""With one coordinator of three down and one clock wrong, every group serves. So carts can be held, and lapse on time.

A running coordinator whose clock steps gives up the date that it knew. After a step of over three hours it lets
every commit with a timer time out. After a smaller step ahead, it adds the step to every timer. Nothing restarts.

The control has the same steps while all three coordinators are up.
"""

import time
from datetime import datetime

from clocked import HOUR_S, Clocked
from cluster import kv, new_id, require, run, tally
from operated import SMALL

WRONG = "coordinator-1"


def hold(site):
    seat = new_id()
    cart = {"store": "seats", "partition": "gala", "key": seat}
    ops = [kv("put", "gala", key=seat, value="ann"), {"op": "timer.set", **cart, "after_ms": 600_000, "ops": [kv("delete", "gala", key=seat)]}]
    plain = site.call("POST", "/v1/transactions", {"id": new_id(), "ops": [kv("put", "gala", key=new_id(), value="bob")]}, WRONG)
    require(plain.ok, f"a sale without a timer got {plain}")
    for _ in range(3):
        if (held := site.call("POST", "/v1/transactions", {"id": seat, "ops": ops, "timeout_ms": 4_000}, WRONG)).ok:
            due_s = datetime.fromisoformat(site.read({"op": "timer.get", **cart})["due"]).timestamp() - time.time()
            return abs(due_s - 600) < 10, f"a cart of 600 s is due in {due_s:.0f} s"
    return False, f"a sale commits, but three tries to hold a cart end in {held}"


def step(site, offset_s):
    site.set_clock(WRONG, offset_s)
    time.sleep(5)
    return f"a step to {offset_s // HOUR_S:+d} h", *hold(site)


def check():
    steps = (2 * HOUR_S, -4 * HOUR_S)
    with Clocked(*SMALL) as site:
        site.form()
        require(site.serves(), "the cluster does not serve")
        for name, is_right, seen in [step(site, it) for it in (*steps, 0)]:
            require(is_right, f"control: after {name}, {seen}")
        site.stop("coordinator-0")
        require(step(site, 0)[1], "control: no cart with one coordinator down and right clocks")
        return tally("steps that stop or stretch carts", [step(site, it) for it in steps])


run(check, limit_s=120)
