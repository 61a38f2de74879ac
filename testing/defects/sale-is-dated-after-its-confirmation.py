#!/usr/bin/env python3
"""An entry's `time` is its commit's date, and `/v1/timestamps?at=` divides the commits before a second from the rest (docs/api.md).

A new leader of the catalog that hears too few clocks issues timestamps all the same. If it hears enough within a second,
it gives them all the date of that later moment. A sale is then dated in a second that began after it was confirmed.

Here half of the coordinators are paused, the catalog's leader is drained, a sale commits, and they resume just after
the next second has begun. In the control nobody is paused.
"""

import signal
import time
from datetime import UTC, datetime

from closed_group import CATALOG, DECIDERS, Scene
from cluster import ledger, require, run, transfer


def sleep_until(instant):
    time.sleep(max(0, instant - time.time()))


def trial(paused):
    """Returns by how much the sale's date is after its confirmation, or None if the sale was too slow."""
    with Scene("payments:ledger:1") as site:
        site.form()
        require(site.commit(ledger("open", "ann", overdraft=True), ledger("open", "gala")) == "committed", "no accounts")
        leader = site.leader(CATALOG)
        other = next(name for name in CATALOG if name != leader)
        site.signal(paused, signal.SIGSTOP)
        second = int(time.time()) + 5
        sleep_until(second - 0.45)
        site.call("/v1/node/drain", {}, name=leader)
        sleep_until(second - 0.25)
        answer = site.call("/v1/transactions", {"ops": [transfer("ann", "gala", 1)]}, name=other)
        confirmed = time.time()
        sleep_until(second + 0.3)
        site.signal(paused, signal.SIGCONT)
        if answer.get("outcome") != "committed" or confirmed >= second:
            return None
        time.sleep(2)
        [entry] = site.call("/v1/reads", {"reads": [ledger("entries", "gala")]}, name=other)["results"][0]["items"]
        print(f"{len(paused)} paused: confirmed at {datetime.fromtimestamp(confirmed, UTC):%H:%M:%S.%f}, dated {entry['time']}")
        return datetime.fromisoformat(entry["time"]).timestamp() - confirmed if entry["time"] else 0


def lateness(paused, runs):
    """The worst of so many runs that set the scene."""
    seen = []
    for _ in range(runs + 3):
        if len(seen) < runs and (late := trial(paused)) is not None:
            seen.append(late)
    require(len(seen) == runs, "the sales were too slow")
    return max(seen)


def check():
    require(lateness([], 1) <= 0, "control: a sale was dated after its confirmation")
    late = lateness(DECIDERS, 3)
    return late <= 0, f"a sale's date is {late:+.2f} s from its confirmation"


run(check, limit_s=170)
