#!/usr/bin/env python3
"""An asyncio body whose work has all ended commits, as it does with the client of 372662da.

The client takes any other task that has the transaction in a variable for unfinished work, and gives a cancelled one a single
turn to end. So it refuses a body that has cancelled a read that it no longer needs, one that has joined a queue whose worker
lives on, and one that lends its transaction to an `async with` block.

The control is the first body, but it awaits the read.
"""

import asyncio
from contextlib import asynccontextmanager

import python_client
from cluster import Cluster, kv, require, run, tally


async def sell(ledgerline, urls):
    seats, jobs = ledgerline.Kv("seats"), asyncio.Queue()

    async def take(txn, seat):
        if await txn.read(seats.get("gala", seat)) is None:
            txn.write(seats.put("gala", seat, "ann"))

    async def with_a_lookup(seat, is_needed=False):
        async def body(txn):
            await take(txn, seat)
            discount = asyncio.create_task(asyncio.wait_for(txn.read(seats.get("discounts", "ann")), 5))
            await asyncio.sleep(0)
            if is_needed:
                await discount
            discount.cancel()

        await client.transact(body)

    async def work():
        while True:
            txn, seat = await jobs.get()
            await take(txn, seat)
            jobs.task_done()

    async def through_a_worker(seat):
        async def body(txn):
            jobs.put_nowait((txn, seat))
            await jobs.join()

        await client.transact(body)

    @asynccontextmanager
    async def transaction():
        lent, returned = asyncio.Future(), asyncio.Event()

        async def body(txn):
            lent.set_result(txn)
            await returned.wait()

        call = asyncio.create_task(client.transact(body, id=client.new_id()))
        yield await lent
        returned.set()
        await call

    async def in_a_block(seat):
        async with transaction() as txn:
            await take(txn, seat)

    ways = {
        "control": lambda seat: with_a_lookup(seat, is_needed=True),
        "a cancelled read": with_a_lookup,
        "a joined queue": through_a_worker,
        "an async with block": in_a_block,
    }
    async with ledgerline.AsyncClient(urls) as client:
        worker, told = asyncio.create_task(work()), {}
        for seat, way in ways.items():
            try:
                told[seat] = await way(seat) or "committed"
            except RuntimeError as refusal:
                told[seat] = str(refusal)
        worker.cancel()
    return told


def check():
    ledgerline = python_client.load()
    with Cluster() as cluster:
        told = asyncio.run(sell(ledgerline, python_client.urls(cluster)))
        sold = [it["key"] for it in cluster.must_read(kv("scan", "gala"))["items"]]
    require(told.pop("control") == "committed" and "control" in sold, "the control did not commit")
    return tally("finished bodies that were refused", [(seat, seat in sold, it) for seat, it in told.items()])


run(check)
