#!/usr/bin/env python3
"""A shard that loses two of its three nodes at once, during sales, must get new ones from the spares with nobody acting.

Its leader survives, so it has every sale. Afterwards the two return, and the stores are held against what buyers were told."""

import json
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster import require, run
from fleet import Crowd, Fleet
from operated import eventually


def seats(fleet: Fleet) -> tuple[str, list[str]]:
    groups = json.loads(fleet.command("status", "--json").stdout)["groups"]
    return next((it["leader"], it["members"]) for it in groups if it["name"] == "seats-0")


def check() -> tuple[bool, str]:
    with Fleet(6) as fleet:
        require(eventually(fleet.is_sound), "the new cluster is not sound")
        with Crowd(fleet) as crowd:
            time.sleep(2)
            leader, members = seats(fleet)
            lost = [name for name in members if name != leader]
            for name in lost:
                fleet.children[name].send_signal(signal.SIGSTOP)
            time.sleep(3)  # a leader goes on voting until it has missed its followers
            took = fleet.time_to_sell(45)
            is_whole = eventually(lambda: not set(lost) & set(seats(fleet)[1]) and fleet.is_sound(), 20)
            for name in lost:
                fleet.children[name].send_signal(signal.SIGCONT)
            require(fleet.time_to_sell(15) is not None, "nothing is sold with every node back")
        faults = crowd.faults()
    seen = "no sale in 48 s" if took is None else f"a sale after {took + 3:.1f} s"
    return took is not None and is_whole and not faults, "; ".join([seen, f"whole: {is_whole}", *(faults or [f"{len(crowd.outcomes)} ids agree"])])


run(check, limit_s=150)
