#!/usr/bin/env python3
"""Any minority of the coordinators' clocks may be wrong, by any amount.

A coordinator's last reading counts until its next arrives, for up to 2 s, and one instant's majority of readings sets
the date for good. So if one clock goes wrong just after another is put right, the cluster takes the false date, although
two of its three clocks were right at every instant.

The control leaves three seconds between putting one clock right and setting the next one wrong.
"""

import time

from clocked import HOUR_S, Clocked
from cluster import in_background, require, run
from operated import SMALL

TURNS = 9


def trial(gap_s):
    with Clocked(*SMALL) as site:

        def spell():
            for turn in range(TURNS):
                site.set_clock(f"coordinator-{turn % 3}", 4 * HOUR_S)
                time.sleep(1.1)
                site.set_clock(f"coordinator-{turn % 3}", 0)
                time.sleep(gap_s)

        return site.harm_of(spell)


def check():
    control = in_background(lambda: trial(gap_s=3))
    try:
        harm = trial(gap_s=0.02)
    finally:
        require(not control.result(), f"the control failed: {control.result()}")
    return not harm, f"after one clock of three at a time was 4 h fast, {', '.join(harm) or 'nothing is wrong'}"


run(check, limit_s=150)
