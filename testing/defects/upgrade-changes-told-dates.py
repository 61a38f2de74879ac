#!/usr/bin/env python3
"""An entry's date and a second's timestamp are true or absent, and never change, across an upgrade or a rollback.

Sales go on for 14 s while one coordinator is down and another's clock is an hour slow. With all well again, the
nodes are restarted on the other build: from 372662da ($LEDGERLINE_OBSOLETE) to this one, and then back to c05bddb9
($LEDGERLINE_RELEASED), since none earlier can be gone back to.

The control has the same outage and restarts with right clocks.
"""

import os
import time
from datetime import UTC, datetime

import operated
from clocked import HOUR_S, Clocked
from cluster import BINARY, ledger, require, run, tally, transfer

OBSOLETE = os.path.abspath(os.environ.get("LEDGERLINE_OBSOLETE", "target/obsolete/ledgerline"))
RELEASED = os.path.abspath(os.environ.get("LEDGERLINE_RELEASED", "target/released/ledgerline"))


def restart(site, program):
    operated.BINARY = program
    names = site.nodes()
    for name in names:
        site.end(name)
    site.start(*names)
    time.sleep(2)
    require(site.serves(), "the cluster does not serve")


def spell(site, offset_s):
    """Returns what asks for the age of a sale's date, and for a second that began before the sale was sent."""
    site.set_clock("coordinator-1", offset_s)
    site.stop("coordinator-0")
    time.sleep(10)
    sent = time.time()
    sale = site.commit(transfer("ann", "gala", 45)).body["timestamp"]
    time.sleep(4)
    site.set_clock("coordinator-1", 0)
    site.start("coordinator-0")
    time.sleep(4)

    def ask():
        date = next(it["time"] for it in site.read(ledger("entries", "gala"))["items"] if it["timestamp"] == sale)
        second = site.answer("GET", f"/v1/timestamps?at={datetime.fromtimestamp(int(sent) - 4, UTC):%Y-%m-%dT%H:%M:%SZ}")
        place = ("before the sale" if second.body["timestamp"] < sale else "AFTER the sale") if second.ok else second.status
        return f"time: {date and f'{sent - datetime.fromisoformat(date).timestamp():.0f} s before the call'}, an earlier second: {place}"

    return ask


def check():
    require(all(os.access(it, os.X_OK) for it in (OBSOLETE, RELEASED)), "run build-earlier.sh")
    operated.BINARY, cases = OBSOLETE, []
    with Clocked(*operated.SMALL) as site:
        site.form()
        require(site.serves() and site.commit(ledger("open", "ann", overdraft=True), ledger("open", "gala")).ok, "the cluster does not serve")
        for name, program in (("an upgrade", BINARY), ("a rollback", RELEASED)):
            control, ask = spell(site, 0), spell(site, -HOUR_S)
            before = control(), ask()
            restart(site, program)
            require(control() == before[0] and "before the sale" in before[0], f"control: {before[0]}, and then {control()}")
            after = ask()
            cases.append((name, "AFTER" not in after, f"first [{before[1]}], then [{after}]"))
    return tally("wrong answers after a change of build", cases)


run(check, limit_s=170)
