#!/usr/bin/env python3
"""A cluster that `init` has made with its default spares must heal after it loses one host.

docs/growing.md: "The default is enough for two lost hosts." But the spares on a host with one store and no coordinator
go to no other store, and `init` counts them all the same. With `--coordinator-hosts` and a ledger of one shard, every
host either has the ledger already or is closed to it. So the ledger never heals, and the next lost host stops all sales.

In the control the coordinators share the stores' hosts, which leaves those open to every store.
"""

import json
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, ledger, require, run, transfer
from operated import eventually
from upgraded import Upgraded

SOON = ("--replace-after-s", "5")


def ledgers_hosts(site):
    groups = json.loads(site.command("status", "--json").stdout)["groups"]
    return next([site.host_of(name) for name in it["members"]] for it in groups if it["name"] == "payments-0")


def ledgers_lines(site):
    return [line for line in site.command("status").stdout.splitlines() if "payments-0" in line]


def outlasts_two_hosts(are_apart):
    site = Upgraded(BINARY, "--decision-groups", "1", zones=[""] * 5, stores=("seats:kv:1", "payments:ledger:1"))
    if are_apart:
        network = next(iter(site.zones)).rpartition(".")[0]
        site.init += ["--coordinator-hosts", ",".join(f"{network}.{number}" for number in (11, 12, 13))]
    with site:
        site.form(SOON)
        site.must_commit([ledger("open", "ann", overdraft=True), ledger("open", "gala")])
        first, second, _ = ledgers_hosts(site)
        site.kill(*site.on(first))
        is_healed = eventually(lambda: first not in ledgers_hosts(site) and "all sound" in ledgers_lines(site)[0], 25)
        spares = sum(name.startswith("spare") and site.is_up(name) for name in site.nodes())
        print(f"coordinators {'apart' if are_apart else 'beside the stores'}: {spares} spares run, and the ledger is {'' if is_healed else 'not '}healed")
        print(*(f"    {line}" for line in ledgers_lines(site)), sep="\n")
        site.kill(*site.on(second))
        time.sleep(3)  # a leader goes on voting until it has missed its followers
        return eventually(lambda: site.commit([transfer("ann", "gala", 1)], timeout_ms=2000).ok, 10)


def check():
    require(outlasts_two_hosts(are_apart=False), "the control did not outlast two hosts")
    sells = outlasts_two_hosts(are_apart=True)
    return sells, f"after two hosts were lost in turn, with time to heal, {'sales go on' if sells else 'nothing can be paid'}"


run(check, limit_s=89)
