"""Times checkouts from one Python process, and audits them.

It writes to the cluster that the environment names, so use one of `ledgerline dev`. Each buyer
makes one checkout after another. A few events are far busier than the rest, and one seat in twenty
is wanted twice.
"""

import argparse
import asyncio
import itertools
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from ledgerline import ABSENT, Aborted, AsyncClient, Client, Documents, Kv, Ledger, Op, new_id

seats, payments, orders = Kv("seats"), Ledger("payments"), Documents("orders")
ACCOUNTS, EVENTS, PRICE = 500, 20, 4500


class Sale:
    def __init__(self, client: Client, seconds: float) -> None:
        run = new_id()[-8:]
        self.buyers = [f"{run}-buyer-{n}" for n in range(ACCOUNTS)]
        self.events = [f"{run}-event-{n}" for n in range(EVENTS)]
        client.commit(*(payments.open(it, overdraft=True) for it in self.buyers + self.events))
        self.draws = random.choices(self.events, [1 / n for n in range(1, EVENTS + 1)], k=9973)
        self.numbers = itertools.count(1)
        self.bought: list[int] = []
        self.waits: list[float] = []
        self.end = time.monotonic() + seconds

    def seat(self, order: int) -> tuple[str, str]:
        number = order - (order % 20 == 0)
        return self.draws[number % len(self.draws)], str(number)

    def checkout(self, order: int) -> tuple[Op, Op, Op]:
        (event, seat), buyer = self.seat(order), self.buyers[order % ACCOUNTS]
        return (
            seats.put(event, seat, str(order), if_=ABSENT),
            payments.transfer(buyer, event, PRICE),
            orders.put(buyer, str(order), {"event": event, "seats": [seat]}, if_=ABSENT),
        )

    def buy(self, client: Client) -> None:
        while (began := time.monotonic()) < self.end:
            try:
                client.commit(*self.checkout(order := next(self.numbers)))
                self.bought.append(order)
            except Aborted as abort:
                assert abort.reason == "condition_failed"
            self.waits.append(time.monotonic() - began)

    async def buy_in_tasks(self, count: int) -> None:
        async def buy() -> None:
            while (began := time.monotonic()) < self.end:
                try:
                    await client.commit(*self.checkout(order := next(self.numbers)))
                    self.bought.append(order)
                except Aborted as abort:
                    assert abort.reason == "condition_failed"
                self.waits.append(time.monotonic() - began)

        async with AsyncClient() as client:
            await asyncio.gather(*(buy() for _ in range(count)))

    def audit(self, client: Client) -> None:
        sold = {
            (at, it.key): it.value
            for at in self.events
            for it in client.scan(seats.scan(at, limit=10_000))
        }
        assert sorted(map(int, sold.values())) == sorted(self.bought)
        assert set(sold) == set(map(self.seat, range(1, len(self.waits) + 1)))
        counts = Counter(event for event, _ in sold)
        takings = client.read_all(*map(payments.balance, self.events))
        assert takings == [PRICE * counts[event] for event in self.events]
        scans = (client.scan(orders.scan(buyer, limit=10_000)) for buyer in self.buyers)
        assert sorted(int(it.key) for scan in scans for it in scan) == sorted(self.bought)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["tasks", "threads"])
    parser.add_argument("buyers", type=int)
    parser.add_argument("--seconds", type=float, default=5)
    arguments = parser.parse_args()
    with Client() as client:
        sale = Sale(client, arguments.seconds)
        began, cpu = time.monotonic(), time.process_time()
        if arguments.kind == "tasks":
            asyncio.run(sale.buy_in_tasks(arguments.buyers))
        else:
            with ThreadPoolExecutor(arguments.buyers) as threads:
                list(threads.map(sale.buy, [client] * arguments.buyers))
        seconds, cpu, waits = (
            time.monotonic() - began,
            time.process_time() - cpu,
            sorted(sale.waits),
        )
        sale.audit(client)
    p50, p99 = (1000 * waits[int(len(waits) * share)] for share in (0.5, 0.99))
    print(
        f"{len(sale.bought) / seconds:.0f} bought/s, {1e6 * cpu / len(waits):.0f} us of CPU each, "
        f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, audit passed"
    )


if __name__ == "__main__":
    main()
