#!/usr/bin/env python3
"""Times past balances, scans of timers and the feed of a prefix, at one size and at a larger one.

Usage: back_office.py SIZE [SIZE ...], with LEDGERLINE_BINARY set to a release build.
Each size gets a cluster of its own, and every answer is checked.
"""

import json
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))

from harness import dev, eventually
from ledgerline import Client, Kv, Ledger, Op

seats, payments = Kv("seats"), Ledger("payments")


def timed(what: str, wanted: object, job: Callable[[], object]) -> None:
    seconds = []
    for _ in range(3):
        began, found = time.monotonic(), job()
        seconds.append(f"{time.monotonic() - began:.3f}")
        assert found == wanted, (what, found, wanted)
    print(f"  {what:<44} {', '.join(seconds)} s", flush=True)


def load(client: Client, ops: Iterable[Op], each: int = 500) -> None:
    rest = iter(ops)
    with ThreadPoolExecutor(16) as pool:
        batches = iter(lambda: list(islice(rest, each)), [])
        list(pool.map(lambda batch: client.commit(*batch), batches))


def call(url: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"content-type": "application/json"})
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def measure(client: Client, url: str, size: int) -> None:
    def read(**fields: object) -> Any:
        return call(f"{url}/v1/reads", {"reads": [fields]})["results"][0]

    client.commit(payments.open("bank", overdraft=True), payments.open("gala"))
    idle = [f"idle-{it}" for it in range(1_000)]
    load(client, map(payments.open, idle))
    client.commit(payments.transfer("bank", "gala", 7))
    midnight = client.read_all().snapshot
    load(client, (payments.transfer("bank", "gala", 3) for _ in range(size)))

    def balance_over_http() -> object:
        answer: dict[str, object] = {}
        while "balance" not in answer:
            answer = read(
                op="ledger.balance", store="payments", account="gala", before=midnight, **answer
            )
        return answer["balance"]

    def by_entries() -> object:
        later = client.scan(payments.entries("gala", after=midnight, limit=10_000))
        return (client.read(payments.balance("gala")) or 0) - sum(it.amount for it in later)

    timed("past balance, HTTP", 7, balance_over_http)
    timed("past balance, Python", 7, lambda: client.read(payments.balance("gala", before=midnight)))
    if size <= 200_000:
        timed("the same by paging through entries, Python", 7, by_entries)
    reads = [payments.balance(it, before=midnight) for it in idle]
    timed("1,000 idle accounts, Python", [0] * 1_000, lambda: list(client.read_all(*reads)))

    start, timers = next(client.changes("now")).through, size // 20
    load(client, (seats.put(f"e{it % (size // 10)}/A", str(it), "free") for it in range(size)), 200)
    end = client.commit(seats.put("e7/A", "last", "")).timestamp

    def feed_over_http(query: str) -> int:
        after, count = start, 0
        while after < end:
            page = call(f"{url}/v1/changes?after={after}{query}")
            after, ops = page["through"], [op for it in page["transactions"] for op in it["ops"]]
            count += sum(it["partition"] == "e7/A" for it in ops)
        return count

    def feed() -> int:
        count = 0
        for page in client.changes(start, partition_prefix="e7/"):
            count += sum(len(it.ops) for it in page.transactions)
            if page.through >= end:
                break
        return count

    timed("feed of a prefix, HTTP", 11, lambda: feed_over_http("&partition_prefix=e7/"))
    timed("feed of a prefix, Python", 11, feed)
    timed("feed of the store, HTTP", 11, lambda: feed_over_http("&stores=seats"))

    def cart(number: int) -> Op:
        return seats.set_timer(f"e{number}/A", "t", seats.delete(f"e{number}/A", "1"), seconds=9e4)

    client.commit(seats.set_timer("e1/A", "bad", payments.transfer("a", "b", 1), seconds=0))
    load(client, map(cart, range(timers)), 100)
    bad = seats.timer("e1/A", "bad")
    eventually("the timer to fail", lambda: (it := client.read(bad)) and it.failure)

    def failed_over_http() -> int:
        after, count = None, 0
        while True:
            page = read(op="timer.scan", store="seats", state="failed", after=after)
            after, count = page["next"], count + len(page["items"])
            if after is None:
                return count

    def listed(**options: Any) -> Callable[[], int]:
        return lambda: sum(1 for _ in client.scan(seats.timers(**options)))

    timed("the failed timer of a store, HTTP", 1, failed_over_http)
    timed("the failed timer of a store, Python", 1, listed(state="failed"))
    timed(f"all {timers + 1:,} timers, Python", timers + 1, listed(limit=10_000))
    timed("a partition's timers, Python", 2, listed(partition="e1/A"))


if __name__ == "__main__":
    for size in map(int, sys.argv[1:]):
        print(f"{size:,} entries and seats")
        with (
            tempfile.TemporaryDirectory() as place,
            dev(Path(place) / "cluster") as cluster,
            Client(cluster.urls, timeout=60) as client,
        ):
            measure(client, cluster.urls[0], size)
