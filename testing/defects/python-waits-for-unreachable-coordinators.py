#!/usr/bin/env python3
"""A Python client whose given coordinator is well is served, even if it cannot reach those that it has learnt of.

A firewall lets the application reach one coordinator of five, and it is given only that one. After five slow answers, which
polls of an idle feed are, the client moves on to a learnt address. Its next call then waits a second for each of the four.

The control is the same without the firewall. The script runs in a network namespace of its own, and needs `nft`.
"""

import os
import subprocess
import sys
import time

import python_client
from archived import Local
from cluster import require, run

TIMEOUT_S = 3


def follow_and_sell(ledgerline, url):
    """The failures, and the longest call. The program polls the feed five times, and then sells a seat."""
    failures, longest_s, seats = [], 0, ledgerline.Kv("seats")
    with ledgerline.Client(url, timeout=TIMEOUT_S) as client:

        def sell():
            client.commit(seats.add("gala", "sold", 1))

        def poll():
            next(client.changes(cursor, stores=["orders"]))

        cursor = client.read_all().snapshot
        for call in [sell, *[poll] * 5, sell, sell, sell, sell]:
            began = time.monotonic()
            try:
                call()
            except (ledgerline.Unavailable, ledgerline.OutcomeUnknown) as failure:
                print(f"{call.__name__}: {failure!r}")
                failures.append(type(failure).__name__)
            longest_s = max(longest_s, time.monotonic() - began)
    return failures, longest_s


def check():
    ledgerline = python_client.load()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Local("--coordinator-replicas", 5) as cluster:
        given, *others = cluster.coordinators
        failures, longest_s = follow_and_sell(ledgerline, given.url)
        require(not failures, f"the control had {failures}")
        print(f"control: no failures, and the longest call took {longest_s:.1f} s")
        ports = ",".join(str(it.address[1]) for it in others)
        rules = f"table ip wall {{ chain in {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; }}; }}"
        subprocess.run(["nft", rules], check=True)
        failures, longest_s = follow_and_sell(ledgerline, given.url)
        require(cluster.read([]).ok, "the given coordinator does not serve")
        return not failures, f"its given coordinator was well, the longest call took {longest_s:.1f} s, and the failures were {failures}"


if sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, sys.argv[0], "inside"])
run(check)
