#!/usr/bin/env python3
"""No minority of wrong clocks misdates an id that the server makes, and every "unknown" can be resolved.

A coordinator that has yet to hear the date answers a commit without an id with "unknown", under an id from its own clock.
If that clock is wrong, `resolve` never gives the outcome: the id is from the future, or has expired.

The control has the same outage with a right clock.
"""

from clocked import HOUR_S, Clocked
from cluster import kv, require, run, tally
from operated import SMALL, eventually


def trial(offset_s):
    with Clocked(*SMALL) as site:
        site.form()
        require(site.serves(), "the cluster does not serve")
        site.stop(*site.coordinators())
        site.set_clock("coordinator-0", offset_s)
        site.start("coordinator-0")
        sale, replies = {"ops": [kv("put", "gala", key="1", value="ann")], "timeout_ms": 500}, []
        require(eventually(lambda: replies.append(site.call("POST", "/v1/transactions", sale, "coordinator-0")) or replies[-1].status), "no answer")
        require(replies[-1].status >= 500, f"a lone coordinator answered {replies[-1]}")
        if not (id := replies[-1].body.get("id")):
            return True, "the answer has no id"
        site.start("coordinator-1", "coordinator-2")
        require(site.serves(), "the cluster does not serve again")
        resolved = site.answer("POST", f"/v1/transactions/{id}/resolve")
        return resolved.ok, f"the sale gets {replies[-1]}, and `resolve` {resolved}"


def check():
    require(trial(0)[0], "the control failed")
    return tally("ids without an outcome", [(f"a clock that is {hours:+d} h off", *trial(hours * HOUR_S)) for hours in (9, -30)])


run(check, limit_s=120)
