#!/usr/bin/env python3
"""Transfers to and from an account do not wait for each other unless a bound depends on how the others end (docs/guide.md).

A credit of 100 to `gala` is in doubt, because its decision group is down. A refund of 100 depends on it, and waits.
Every later credit to `gala` then queues behind that refund, though a credit has no bound, and though any one of them
would cover the refund. The refund is refused as `busy` after two seconds, and only then do the credits go on.

In the control nobody asks for the refund.
"""

import time

from closed_group import Scene
from cluster import in_background, ledger, require, run, transfer


def time_of_a_sale(site):
    start = time.monotonic()
    outcome = site.commit(transfer("bob", "gala", 100))
    return outcome, time.monotonic() - start


def check():
    with Scene("payments:ledger:1") as site:
        site.form()
        opened = site.commit(*(ledger("open", it, overdraft=it != "gala") for it in ("ann", "bob", "eve", "gala")))
        require(opened == "committed", f"the accounts were not opened: {opened}")
        site.stop_the_deciders("payments-0", {"ops": [transfer("ann", "gala", 100)]})

        outcome, took = time_of_a_sale(site)
        require(outcome == "committed" and took < 1, f"control: a sale was {outcome} after {took:.2f} s")
        require(site.commit(transfer("gala", "bob", 100)) == "committed", "control: a refund that is covered failed")
        print(f"control: a sale took {took:.2f} s")

        refund = in_background(lambda: site.commit(transfer("gala", "eve", 100)))
        time.sleep(0.2)
        outcome, took = time_of_a_sale(site)
        seen = f"beside a waiting refund, a sale was {outcome} after {took:.2f} s, and the refund got {refund.result()}"
        return outcome == "committed" and took < 1, seen


run(check)
