#!/usr/bin/env python3
"""A ledger entry never changes, so a restore must keep its date.

A backup waits until it has the decision groups' logs up to some timestamp, but not the catalog's, which has the dates.
One that ends just after a second has begun has commits of that second without its mark. The restored cluster dates those
earlier, and so puts them in an earlier statement. It takes no fault.

The script takes backups under sales, and restores up to twenty that end soonest after a second has begun.
The control is a backup that is taken once the sales have stopped.
"""

import random
import re
import threading
import time

from clocked import Clocked
from cluster import in_background, ledger, new_id, require, run, transfer
from operated import SMALL

SEARCH_S, RESTORES = 45, 20


def entries(site, **bounds):
    return site.read(ledger("entries", "gala", reverse=True, limit=200, **bounds))["items"]


def back_up(site, place):
    """Returns how many entries the backup has of its last second."""
    end = re.search(r"up to ([0-9a-f]{16})", site.must("backup", "--to", place))[1]
    dates = [entry["time"] for entry in entries(site, before=end)]
    return dates.count(dates[0])


def redated(old, place):
    with Clocked(*SMALL) as new:
        new.move_in(new.restore(place))
        new.start_new()
        last, *restored = entries(new)
        return [(was["time"], now["time"]) for was, now in zip(entries(old, before=last["timestamp"]), restored) if was != now]


def check():
    with Clocked(*SMALL) as old:
        old.form()
        require(old.commit(ledger("open", "ann", overdraft=True), ledger("open", "gala"), transfer("ann", "gala", 1)).ok, "the accounts were not opened")
        done, backups, end = threading.Event(), {}, time.monotonic() + SEARCH_S

        def pay():
            while not done.wait(0.01):
                require(old.commit(transfer("ann", "gala", 1)).ok, "a payment failed")

        def keep_backing_up():
            while time.monotonic() < end:
                time.sleep(0.2 + random.random() / 5)
                place = old.dir / new_id()
                backups[place] = back_up(old, place)

        payers = [in_background(pay) for _ in range(6)]
        for job in [in_background(keep_backing_up) for _ in range(6)]:
            job.result()
        done.set()
        for payer in payers:
            payer.result()
        time.sleep(2)
        old.must("backup", "--to", old.dir / "control")
        require(not redated(old, old.dir / "control"), "the control failed")
        changed = next(filter(None, (redated(old, place) for place in sorted(backups, key=backups.get)[:RESTORES])), [])
        example = f", such as {changed[0][0]} to {changed[0][1]}" if changed else ""
        return not changed, f"of {len(backups)} backups, a restore changed the dates of {len(changed)} entries{example}"


run(check, limit_s=170)
