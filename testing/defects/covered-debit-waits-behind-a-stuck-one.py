#!/usr/bin/env python3
"""Transfers to and from an account do not wait for each other unless a bound depends on how the others end (docs/guide.md).

A credit of 1000 to `gala` is in doubt, because its decision group is down. A payout of 900 waits for it, and so does a
refund of 5. A sale then covers the refund, but the refund is not tried again until the payout has given up.

In the control nobody asks for the payout.
"""

import time

from closed_group import Scene
from cluster import in_background, ledger, require, run, transfer


def refund(site):
    start = time.monotonic()
    job = in_background(lambda: site.commit(transfer("gala", "eve", 5)))
    time.sleep(0.1)
    require(site.commit(transfer("bob", "gala", 5)) == "committed", "the sale failed")

    outcome, took = job.result(), time.monotonic() - start
    return outcome == "committed" and took < 1, f"the refund was {outcome} after {took:.2f} s"


def check():
    with Scene("payments:ledger:1") as site:
        site.form()
        opened = site.commit(*(ledger("open", it, overdraft=it != "gala") for it in ("ann", "bob", "eve", "gala")))
        require(opened == "committed", f"the accounts were not opened: {opened}")
        site.stop_the_deciders("payments-0", {"ops": [transfer("ann", "gala", 1000)]})
        is_prompt, seen = refund(site)
        require(is_prompt, f"control: {seen}")
        print(f"control: {seen}")
        in_background(lambda: site.commit(transfer("gala", "ann", 900)))
        time.sleep(0.1)
        return refund(site)


run(check)
