"""A crowd's reads share requests, and each ends as it would alone."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PATIENCE, orders, seats
from ledgerline import AsyncClient, Client, Rejected

CROWD = 300


def in_tasks(urls, calls):
    async def main():
        async with AsyncClient(urls, timeout=PATIENCE) as client:
            await client.read_all()
            return await asyncio.gather(
                *(client.read_all(*it) for it in calls), return_exceptions=True
            )

    return asyncio.run(main())


def in_threads(urls, calls):
    with Client(urls, timeout=PATIENCE) as client, ThreadPoolExecutor(32) as pool:
        client.read_all()
        ends = [pool.submit(client.read_all, *it) for it in calls]
    return [end.exception() or end.result() for end in ends]


@pytest.fixture
def eager(monkeypatch):
    """Reads are shared however busy the machine is."""
    for name, value in {"CROWD": 0, "SHARED_WAIT": 5, "PATIENCE": 15}.items():
        monkeypatch.setattr(f"ledgerline._calls.{name}", value)
    monkeypatch.setattr("ledgerline._batches.LINGER", 0.02)


@pytest.mark.parametrize("at_once", [in_tasks, in_threads])
def test_each_call_gets_its_own_answers_or_its_own_rejection(cluster, client, eager, at_once):
    client.commit(*(seats.put("A", str(n), f"{n}\n") for n in range(CROWD + 3)))
    wanted = [range(n, n + 1 + n % 3) for n in range(CROWD)]
    calls = [[seats.get("A", str(n)) for n in numbers] for numbers in wanted]
    ends = at_once(cluster.urls, [*calls[:10], [seats.get("A", "")], *calls[10:]])
    bad = ends.pop(10)
    assert isinstance(bad, Rejected) and bad.field == "reads[0].key"
    assert [[it.value for it in end] for end in ends] == [[f"{n}\n" for n in it] for it in wanted]
    assert len({end.snapshot for end in ends}) < CROWD


def test_transactions_never_share_a_snapshot(cluster, eager):
    async def body(txn):
        return (await txn.read_all(seats.get("A", "1"))).snapshot

    async def main():
        async with AsyncClient(cluster.urls, timeout=PATIENCE) as client:
            await client.read_all()
            return await asyncio.gather(*(client.transact(body) for _ in range(40)))

    assert len(set(asyncio.run(main()))) == 40


def test_a_read_does_not_wait_for_a_shard_that_only_its_neighbour_needs(cluster):
    async def main():
        async with AsyncClient(cluster.urls, timeout=PATIENCE) as client:
            await client.read_all()
            with cluster.paused(*cluster.group("orders-0")["members"]):
                free = [asyncio.create_task(client.read(seats.get("A", "1"))) for _ in range(10)]
                stuck = asyncio.create_task(client.read(orders.get("A", "1")))
                assert await asyncio.gather(*free) == [None] * 10 and not stuck.done()
            assert await stuck is None

    asyncio.run(main())
