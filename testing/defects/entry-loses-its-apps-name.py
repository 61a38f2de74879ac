#!/usr/bin/env python3
"""A ledger's entry names the application that sent it, also after that application's last token has been revoked.

An entry stores an alias. A revocation registers the name for it, but that fails if another token is revoked meanwhile,
and the failure is dropped. So after revocations side by side, statements have `app 185fc0ec3f1655d7` for a name.

The control is the same revocations, one after another.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from archived import Local
from cluster import ledger, require, run, transfer


def misnamed(cluster, event, at_once):
    """What the entries say in place of their applications' names, once all the tokens have been revoked."""
    apps = [f"{event}-kiosk-{number}" for number in range(4)]
    cluster.commit_for_sure([ledger("open", event)])

    def sell(app):
        made = cluster.call("POST", "/v1/tokens", {"app": app, "permissions": ["write:payments"]}).body
        sale = cluster.call("POST", "/v1/transactions", {"ops": [transfer("ann", event, 45) | {"memo": app}]}, made["token"])
        require(sale.ok, f"a sale got {sale}")
        return made["id"]

    def wrong():
        return {it["memo"]: it["app"] for it in cluster.must_read(ledger("entries", event))["items"] if it["app"] != it["memo"]}

    ids = [sell(app) for app in apps]
    require(not wrong(), "a name was wrong before any revocation")
    with ThreadPoolExecutor(at_once) as pool:
        require(all(pool.map(lambda it: cluster.call("DELETE", f"/v1/tokens/{it}").ok, ids)), "a revocation failed")
    time.sleep(3)
    return wrong()


def check():
    with Local(secure=True) as cluster:
        cluster.commit_for_sure([ledger("open", "ann", overdraft=True)])
        require(not misnamed(cluster, "jazz", 1), "a name was lost by revocations in turn")
        for event in "gala", "rock":
            if lost := misnamed(cluster, event, 4):
                return False, f"after four revocations at once, the entries are misnamed: {lost}"
        return True, "every entry kept its application's name"


run(check, limit_s=85)
