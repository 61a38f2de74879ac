#!/usr/bin/env python3
"""A cart that was opened under 372662da must lapse after the upgrade, as that release promised.

Its docs/security.md: "A timer's operations are checked when it is set. Revoking that token undoes no commit, so its
carts still lapse." Here the token is revoked under that release, and the shop goes on under another name. The new build
then fails the cart for that old revocation, even before `upgrade finish`. The buyer is never refunded.

In the control the nodes restart on the same release. LEDGERLINE_OBSOLETE is 372662da's program.
"""

import os
import sys

sys.dont_write_bytecode = True
from cluster import BINARY, kv, ledger, new_id, require, run, transfer
from operated import SMALL, eventually
from upgraded import Upgraded

OBSOLETE = os.path.abspath(os.environ.get("LEDGERLINE_OBSOLETE", "target/obsolete/ledgerline"))
CART = {"store": "seats", "partition": "ann", "key": "cart"}


def state(site):
    reply = site.call("POST", "/v1/reads", {"reads": [{"op": "timer.get", **CART}, kv("get", "gala", key="1"), ledger("balance", "ann")]})
    require(reply.ok, f"a read got {reply}")
    return reply.body["results"]


def lapses(next_program):
    with Upgraded(OBSOLETE, *SMALL) as site:
        site.form()
        site.must_commit([ledger("open", "ann", overdraft=True), ledger("open", "held")])
        token = site.must("token", "create", "--app", "shop", "write:seats", "write:payments").strip()
        (listed,) = (line for line in site.must("token", "list").splitlines() if "shop" in line)
        timer = {"op": "timer.set", **CART, "after_ms": 20_000, "ops": [kv("delete", "gala", key="1"), transfer("held", "ann", 30)]}
        ops = [kv("put", "gala", key="1", value="ann"), transfer("ann", "held", 30), timer]
        require(site.call("POST", "/v1/transactions", {"id": new_id(), "ops": ops}, token).ok, "the cart was not opened")
        site.must("token", "create", "--app", "checkout", "write:seats", "write:payments")
        site.must("token", "revoke", listed.split()[0])
        site.program = next_program
        site.stop(*site.children)
        site.start()
        require(eventually(site.is_sound), "the cluster does not serve after the restart")
        require("pending" in str(state(site)[0]), "the cart ended before the restart did")
        require(eventually(lambda: "pending" not in str(state(site)[0]), 25), "the timer is still pending")
        timer, seat, account = state(site)
        print(f"{'upgraded' if next_program == BINARY else 'control'}: timer {timer['state']} ({timer['reason']}), seat {seat['value']}, balance {account['balance']}")
        return seat["value"] is None and account["balance"] == 0


def check():
    require(lapses(OBSOLETE), "the control's cart did not lapse")
    has_lapsed = lapses(BINARY)
    return has_lapsed, f"after the upgrade the cart {'lapsed' if has_lapsed else 'keeps its seat and its money'}"


run(check, limit_s=89)
