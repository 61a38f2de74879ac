#!/usr/bin/env python3
"""Any minority of the coordinators' clocks may be wrong, by any amount.

Only the coordinators that hold a replica are counted. On seven hosts, `init` makes seven coordinators, of which two are
idle. So three fast clocks of seven set the date: carts lapse, pins expire, and later commits are dated in the future.

In the control, one of the three fast clocks is an idle coordinator's.
"""

import time

from clocked import HOUR_S, Clocked
from cluster import require, run


def trial(idle_ones):
    with Clocked("--decision-groups", "1", "--coordinator-replicas", "5", hosts=7) as site:
        busy = site.file()["catalog"]
        idle = [name for name in site.coordinators() if name not in busy]
        require((len(busy), len(idle)) == (5, 2), f"`init` made the coordinators {busy} and {idle}")
        fast = (idle[:idle_ones] + busy)[:3]

        def spell():
            for offset_s, lasts_s in ((4 * HOUR_S, 6), (0, 0)):
                for name in fast:
                    site.set_clock(name, offset_s)
                time.sleep(lasts_s)

        return site.harm_of(spell)


def check():
    control = trial(idle_ones=1)
    require(not control, f"the control failed: {control}")
    harm = trial(idle_ones=0)
    return not harm, f"after three clocks of seven were 4 h fast for 6 s, {', '.join(harm) or 'nothing is wrong'}"


run(check, limit_s=150)
