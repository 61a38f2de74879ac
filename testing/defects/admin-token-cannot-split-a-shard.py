#!/usr/bin/env python3
"""A token with `admin` alone can split and merge shards with the command, and cancel that.

From cluster version 19 the client makes an empty read before each try of such an order, to say when it began. A read
needs a permission on a store, so the command ends with "token: needs a permission on a store".

The control's token can read a store too."""

import sys

sys.dont_write_bytecode = True
from cluster import BINARY, require, run
from upgraded import Upgraded


def split(site, app, permissions, shard):
    made = site.call("POST", "/v1/tokens", {"app": app, "permissions": permissions})
    require(made.ok, f"no token was made: {made}")
    site.environment["LEDGERLINE_TOKEN"] = made.body["token"]
    result = site.command("shard", "split", shard, limit_s=30)
    return (
        result.returncode == 0,
        f"`shard split` with {permissions} exits with {result.returncode}: {result.stdout or result.stderr}".strip(),
    )


def check():
    with Upgraded(BINARY, "--spares", "4", "--decision-groups", "1") as site:
        site.form()
        right, seen = split(site, "reader", ["admin", "read:payments"], "payments-0")
        require(right, f"control: {seen}")
        print(f"control: {seen}")
        return split(site, "operator", ["admin"], "seats-0")


run(check, limit_s=120)
