#!/usr/bin/env python3
"""With the queues of docs/guide.md, any number of workers may run, and only an item that cannot be done is raised.

Two workers read the same single item, and one commits it. The other's commit now fails twice over: at its claim, and at
its work, because the escrow is empty or the ticket exists. The cluster may blame either. If it blames the work,
`commit_a_page` raises that, so the worker dies saying that a seller who has been paid could not be.

This runs the guide's own functions, cut from that file. The control is the same queue with one worker.
"""

import collections
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import python_client
from cluster import Cluster, require, run, tally

ITEMS = 60


def attempt(add, worker, workers):
    ledgerline = python_client.load()
    seats, payments = ledgerline.Kv("seats"), ledgerline.Ledger("payments")
    with Cluster() as cluster, ledgerline.Client(python_client.urls(cluster)) as client, ThreadPoolExecutor() as pool:
        guide = {**vars(ledgerline), "client": client, "suppress": suppress, "seats": seats, "payments": payments}
        section = Path("docs/guide.md").read_text().split("## Queues")[1].split("\n## ")[0]
        for function in re.findall(r"^def .*\n(?:(?: +.*)?\n)+", section, re.MULTILINE):
            exec(function, guide)
        client.commit(
            *(payments.open(it, overdraft=True) for it in ("queues", "to-mail", "buyer")),
            *(payments.open(it) for it in ("escrow", "seller")),
            seats.put("cursors", "to-mail", client.read_all().snapshot),
        )
        raised = collections.Counter()
        for number in range(ITEMS):
            client.commit(payments.transfer("buyer", "escrow", 1), guide[add](f"order-{number}"))
            calls = [pool.submit(guide[worker], lambda _: payments.transfer("escrow", "seller", 1)) for _ in range(workers)]
            for call in calls:
                try:
                    call.result()
                except ledgerline.Aborted as abort:
                    raised[abort.reason] += 1
        require(client.read(payments.balance("seller")) == ITEMS, "the seller was not paid once for each order")
        return not raised, f"all {ITEMS} orders were paid out, and the workers raised {dict(raised) or 'nothing'}"


def check():
    cases = []
    for add, worker in [("enqueue", "take"), ("append", "follow")]:
        require(attempt(add, worker, 1)[0], f"`{worker}` raised with one worker")
        cases.append((f"two workers in `{worker}`", *attempt(add, worker, 2)))
    return tally("queues that blame an item which is done", cases)


run(check, limit_s=170)
