#!/usr/bin/env python3
"""A Python client follows its given address to a restored cluster, and then uses that cluster's other coordinators too.

It is given one coordinator and one that has been removed, and has learnt the others. A restored cluster takes over, in one of two ways:

- At the given address alone, while the rest of the old cluster runs on. The client goes on selling in the old cluster.
- At every address. The client moves, but names the old cluster to the learnt addresses for ever, and fails without the given one.

The control is a client that is made after the move, with the same address.
"""

import socket

import python_client
from archived import Local
from cluster import kv, require, run, tally
from takeover import hand_over, restore

REMOVED = socket.socket()
REMOVED.bind(("127.0.0.1", 0))


def given(old):
    """Learnt addresses get calls only if a given one is no coordinator's. This one is bound, and refuses every connection."""
    return [old.coordinator.url, f"http://127.0.0.1:{REMOVED.getsockname()[1]}"]


def sell(ledgerline, client, seat, buyer):
    try:
        client.commit(ledgerline.Kv("seats").put("gala", seat, buyer, if_=ledgerline.ABSENT))
    except (ledgerline.Error, ledgerline.OutcomeUnknown) as failure:
        return f"{type(failure).__name__}: {failure}"
    return "sold"


def poll(client, times):
    """Each five polls of an idle feed move the client on to the next coordinator."""
    cursor = client.read_all().snapshot
    for _ in range(times):
        next(client.changes(cursor))


def move_the_given_address(ledgerline):
    with Local() as old, ledgerline.Client(given(old), timeout=5) as client:
        poll(client, 6)
        with restore(old) as new, ledgerline.Client(given(old)) as control:
            hand_over(old, new, 1)
            require((told := sell(ledgerline, control, "1", "ann")) == "sold", f"the control got {told}")
            require(new.must_read(kv("get", "gala", key="1"))["value"] == "ann", "the control's sale is not in the restored cluster")
            told = sell(ledgerline, client, "1", "bob")
            return "the given address moves, and Bob asks for Ann's seat", told != "sold", told


def move_every_address(ledgerline):
    with Local() as old, ledgerline.Client(given(old), timeout=5) as client:
        poll(client, 16)
        with restore(old) as new, ledgerline.Client(given(old)) as control:
            hand_over(old, new, 3)
            require(sell(ledgerline, control, "1", "ann") == sell(ledgerline, client, "2", "bob") == "sold", "a client did not move")
            new.kill([new.coordinator])
            require(sell(ledgerline, control, "3", "ann") == "sold", "the control did not outlast its coordinator")
            told = sell(ledgerline, client, "4", "bob")
            return "every address moves, and the given coordinator dies", told == "sold", told


def check():
    ledgerline = python_client.load()
    return tally("clients that stayed with the old cluster", [move_the_given_address(ledgerline), move_every_address(ledgerline)])


run(check)
