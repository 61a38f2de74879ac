#!/usr/bin/env python3
"""A revocation must stop the timers of the application that lost its rights, and no others.

1. The root token opens a cart for an application, with `Ledgerline-App`. It is accepted on the root token's rights, but
   judged at its deadline on the application's, and only if some token has ever been revoked. So it lapses as it should,
   until an unrelated application's token is revoked. From then on such a cart fails, and the buyer is not refunded.
2. A token that was made with `--app root` is revoked. Its timer still moves money.

In the control nothing has been revoked yet, and the second token has an ordinary name.
"""

import contextlib
import sys

sys.dont_write_bytecode = True
from cluster import Cluster, encode, ledger, new_id, require, run, tally, transfer
from operated import eventually


def create(cluster, app, *permissions):
    reply = cluster.call("POST", "/v1/tokens", {"app": app, "permissions": permissions})
    require(reply.ok, f"no token was made: {reply}")
    return reply.body


def pay_later(cluster, payee, token, headers=()):
    cluster.must_commit([ledger("open", payee)])
    timer = {"op": "timer.set", "store": "seats", "partition": payee, "key": "t", "after_ms": 6000, "ops": [transfer("held", payee, 30)]}
    with contextlib.closing(cluster.connect()) as connection:
        connection.request("POST", "/v1/transactions", encode({"id": new_id(), "ops": [timer]}), {"Authorization": f"Bearer {token}", **dict(headers)})
        require(connection.getresponse().status == 200, "a timer was not set")


def is_pending(cluster, payee):
    return cluster.must_read({"op": "timer.get", "store": "seats", "partition": payee, "key": "t"})["state"] == "pending"


def paid(cluster, payee):
    require(eventually(lambda: not is_pending(cluster, payee), 15), "a timer is still pending")
    return cluster.must_read(ledger("balance", payee))["balance"]


def check():
    with Cluster(secure=True) as cluster:
        cluster.must_commit([ledger("open", "held", overdraft=True)])
        create(cluster, "shop", "write:seats")
        for_shop = {"Ledgerline-App": "shop"}
        pay_later(cluster, "ann", cluster.token, for_shop)
        doomed = {app: create(cluster, app, "write:seats", "write:payments") for app in ("other", "root")}
        require(paid(cluster, "ann") == 30, "control: the root token's timer did not fire")

        pay_later(cluster, "bob", cluster.token, for_shop)
        for app, token in doomed.items():
            pay_later(cluster, app, token["token"])
        for token in doomed.values():
            require(cluster.call("DELETE", f"/v1/tokens/{token['id']}").ok, "a token was not revoked")
        require(is_pending(cluster, "bob"), "the timers were due before the revocations had ended")
        require(paid(cluster, "other") == 0, "control: a revoked token's timer fired")
        refund, theft = paid(cluster, "bob"), paid(cluster, "root")
        cases = [
            ("the root token's timer, after others' revocations", refund == 30, f"{refund} of 30 paid"),
            ("the timer of a revoked token for `root`", theft == 0, f"{theft} paid"),
        ]
        return tally("timers that ended wrongly", cases)


run(check)
