#!/usr/bin/env python3
"""A running cluster can tell a step of most of its clocks from elapsed time.

Two clocks of three are 4 h fast for 12 s, and one of those coordinators restarts meanwhile. A cart and a pin of an hour
must outlast that, and a later payment must have the true date.

The control has the same restart with right clocks.
"""

import time

from clocked import HOUR_S, Clocked
from cluster import require, run
from operated import SMALL

FAST = ("coordinator-0", "coordinator-1")


def trial(offset_s):
    with Clocked(*SMALL) as site:

        def spell():
            for name in FAST:
                site.set_clock(name, offset_s)
            time.sleep(6)
            site.stop(FAST[1])
            site.start(FAST[1])
            time.sleep(6)
            for name in FAST:
                site.set_clock(name, 0)

        return site.harm_of(spell)


def check():
    control = trial(0)
    require(not control, f"the control failed: {control}")
    harm = trial(4 * HOUR_S)
    return not harm, f"after two clocks of three were 4 h fast, {', '.join(harm) or 'nothing is wrong'}"


run(check, limit_s=150)
