#!/usr/bin/env python3
"""Everything survives the loss of zone west, as `init` says, also if the other zone's coordinators have an outage too.

Half of the clocks count only if they are near the last date that was logged: within three hours, or a quarter of
`outcomes_s`. This script sets that to 60 s, so as to wait 15 s and not three hours. Every clock is right.

The control has the same restart at once.
"""

import re
import time

from cluster import in_background, kv, new_id, require, run
from operated import eventually
from two_zones import TwoZones


def cart(seat, after_ms):
    lapse = {"op": "timer.set", "store": "seats", "partition": "gala", "key": seat, "after_ms": after_ms, "ops": [kv("delete", "gala", key=seat)]}
    return [kv("put", "gala", key=seat, value="held"), lapse]


def trial(outage_s, after_s):
    with TwoZones() as site:
        file = site.desk / "cluster.toml"
        text, changes = re.subn(r"outcomes_s = \S+", "outcomes_s = 60", file.read_text())
        require(changes == 1, "the cluster file has no `outcomes_s`")
        file.write_text(text)
        site.form()
        site.commit(*cart("1", 32_000))
        time.sleep(2)
        site.stop(*site.west)
        time.sleep(2)
        east = [name for name in site.nodes() if name.startswith("coordinator")]
        site.stop(*east)
        time.sleep(outage_s)
        site.start(*east)
        time.sleep(after_s)
        require(eventually(site.every_group_serves), "a group does not serve")
        site.commit(kv("put", "gala", key="2", value="sold"))
        body, answers = {"id": new_id(), "ops": cart("3", 600_000), "timeout_ms": 4_000}, []
        is_held = eventually(lambda: answers.append(site.call("POST", "/v1/transactions", body).get("outcome")) or answers[-1] == "committed", 12)
        has_lapsed = site.read(kv("get", "gala", key="1"))["value"] is None
        return is_held and has_lapsed, f"a sale commits, a new cart gets {answers}, and an overdue one {'has lapsed' if has_lapsed else 'is still held'}"


def check():
    control = in_background(lambda: trial(0, 35))
    try:
        return trial(25, 10)
    finally:
        require(control.result()[0], f"the control failed: {control.result()[1]}")


run(check, limit_s=170)
