#!/usr/bin/env python3
"""A restore to before the catalog's loss must give ledger entries the dates that they had.

A restore takes the catalog, and so the calendar, from the archive's newest base, whatever the instant. The archiver takes
a base as soon as the catalog has gone on empty. From then on every earlier instant is restored with the empty calendar,
though the archive still has the right one.

In the control the same restore does `--without` the later base.
"""

import time

from archived import Local, command, last_line, lose_a_group, until
from cluster import ledger, require, run, tally, transfer


def statement(cluster, date):
    entries = cluster.must_read(ledger("entries", "gala"))["items"]
    boundary = cluster.call("GET", f"/v1/timestamps?at={date}")
    return [it.get("time") for it in entries], boundary.body.get("timestamp", f"{boundary}")


def check():
    with Local() as old:
        place = old.dir / "archive"
        archiver = old.start_archiver(place)
        old.commit_for_sure([ledger("open", name, overdraft=True) for name in ("ann", "gala")])
        for _ in range(3):
            time.sleep(2)
            instant = old.commit_for_sure([transfer("ann", "gala", 100)])
        date = old.must_read(ledger("entries", "gala"))["items"][-1]["time"]
        was = statement(old, date)
        time.sleep(2)
        lose_a_group(old, "catalog")
        later = lambda: [f"bases/{it.name}" for it in (place / "bases").iterdir() if it.name.isdigit() and int(it.name)]
        until(later, 30)
        old.stop_archiver(archiver)
        old.kill(old.nodes)

        def restored(name, *options):
            result = command("restore", "--from", place, "--at", instant, "--dir", old.dir / name, *options)
            require(result.returncode == 0, last_line(result))
            print(f"{name}: warnings {[it for it in result.stderr.splitlines() if it.startswith('warning')]}")
            with Local(restored=old.dir / name) as new:
                return statement(new, date)

        control = restored("control", *(f"--without={it}" for it in later()))
        require(control == was, f"the control gave {control}, not {was}")
        print(f"control: without {later()}, the dates are right")
        now = restored("plain")
        names = ("the entries' dates", f"the timestamp at {date}")
        return tally("changed by the restore", [(name, one == other, f"{one} became {other}") for name, one, other in zip(names, was, now)])


run(check, 150)
