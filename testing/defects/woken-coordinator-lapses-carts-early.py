#!/usr/bin/env python3
"""No step of the clocks ends a timer or a pin early, unless all coordinators return from an outage with fast clocks.

One coordinator is paused, and the other two restart, with right clocks. A cart of 20 s is set, and all the
clocks step an hour ahead. It holds, until the third coordinator wakes. Its stopwatch makes the others' leap, and it lapses.

The control restarts the two in turn, so that their stopwatch goes on.
"""

import signal
import time

from clocked import HOUR_S, Clocked
from cluster import in_background, kv, require, run, tally
from operated import SMALL

PAUSED, OTHERS = "coordinator-0", ("coordinator-1", "coordinator-2")
DELAY_S = 20


def stage(restarts):
    with Clocked(*SMALL) as site:
        site.form()
        require(site.serves(), "the cluster does not serve")
        site.children[PAUSED].send_signal(signal.SIGSTOP)
        time.sleep(DELAY_S + 2)
        for names in restarts:
            site.stop(*names)
            site.start(*names)
            time.sleep(4)
        time.sleep(DELAY_S)
        timer = {"op": "timer.set", "store": "seats", "partition": "gala", "key": "cart", "after_ms": 1000 * DELAY_S, "ops": [kv("delete", "gala", key="1")]}
        is_held = lambda: site.read(kv("get", "gala", key="1"))["value"] == "ann"
        require(site.commit(kv("put", "gala", key="2", value="bob")).ok, "a sale failed")
        began = time.monotonic()
        require(site.commit(kv("put", "gala", key="1", value="ann"), timer).ok, "the seat was not held")
        for name in site.coordinators():
            site.set_clock(name, HOUR_S)
        time.sleep(5)
        require(is_held(), "the step alone lapsed the cart")
        site.children[PAUSED].send_signal(signal.SIGCONT)
        time.sleep(5)
        held = is_held()
        require(time.monotonic() - began < DELAY_S, "the machine was too slow to tell")
        return [(f"a cart of {DELAY_S} s", held, f"{'held' if held else 'lapsed'} after {time.monotonic() - began:.0f} s")]


def check():
    control = in_background(lambda: stage([[it] for it in OTHERS]))
    tries = [in_background(lambda: stage([OTHERS])) for _ in range(3)]
    cases = [case for it in tries if not it.exception() for case in it.result()]
    require(cases, "no try could be staged")
    verdict = tally("ended early", cases)
    require(*tally("control", control.result()))
    return verdict


run(check, limit_s=150)
