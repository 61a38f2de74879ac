"""An asyncio body commits if its work has ended, whichever tasks did that work."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from harness import PATIENCE, seats
from ledgerline import AsyncClient, _tasks

SALE = seats.put("p", "k", "v")


async def transact(cluster, body):
    async with AsyncClient(cluster.urls, timeout=PATIENCE) as it:
        await it.transact(body)


def read_in_an_inner_task(txn):
    return asyncio.wait_for(txn.read(seats.get("p", "discount")), PATIENCE)


async def clear_up_slowly(txn):
    try:
        await asyncio.Event().wait()
    finally:
        await asyncio.sleep(0.05)


async def end_quietly(txn):
    with suppress(asyncio.CancelledError):
        await asyncio.Event().wait()


@pytest.mark.parametrize("work", [read_in_an_inner_task, clear_up_slowly, end_quietly])
def test_a_body_that_has_cancelled_its_task_commits(cluster, client, work):
    async def body(txn):
        txn.write(SALE)
        task = asyncio.create_task(work(txn))
        await asyncio.sleep(0)
        task.cancel()

    asyncio.run(transact(cluster, body))
    assert client.read(seats.get("p", "k"))


def test_a_body_commits_though_an_older_task_still_names_its_transaction(cluster, client):
    async def work():
        jobs = asyncio.Queue()

        async def body(txn):
            jobs.put_nowait(txn)
            await jobs.join()

        call = asyncio.create_task(transact(cluster, body))
        txn = await jobs.get()
        txn.write(SALE)
        jobs.task_done()
        await call

    asyncio.run(work())
    assert client.read(seats.get("p", "k"))


@pytest.mark.parametrize("is_shielded", [False, True])
def test_an_inner_task_that_the_body_has_not_cancelled_stops_it(cluster, client, is_shielded):
    async def outer(txn):
        work = clear_up_slowly(txn)
        await (asyncio.shield(work) if is_shielded else asyncio.wait_for(work, PATIENCE / 2))

    async def body(txn):
        txn.write(SALE)
        task = asyncio.create_task(outer(txn))
        await asyncio.sleep(0)
        return [task, is_shielded and task.cancel()]

    with pytest.raises(RuntimeError, match="returned before"):
        asyncio.run(transact(cluster, body))
    assert client.read(seats.get("p", "k")) is None


def plain_factory(loop, work, **options):
    return asyncio.Task(work, loop=loop, **options)


FACTORIES = [None, plain_factory, *filter(None, [getattr(asyncio, "eager_task_factory", None)])]


@pytest.mark.parametrize("factory", FACTORIES)
def test_a_failed_task_stops_the_commit_whichever_factory_the_program_sets(
    cluster, client, factory
):
    async def pay(txn):
        raise LookupError("no price")

    async def body(txn):
        txn.write(SALE)
        await asyncio.wait([asyncio.create_task(pay(txn))])

    async def work():
        for _ in range(2):
            asyncio.get_running_loop().set_task_factory(factory)
            with pytest.raises(RuntimeError, match="work failed"):
                await transact(cluster, body)

    asyncio.run(work())
    assert client.read(seats.get("p", "k")) is None


def test_a_cancelled_task_may_end_slowly_under_python_3_10(cluster, client, monkeypatch):
    async def body(txn):
        txn.write(SALE)
        task = asyncio.create_task(clear_up_very_slowly(txn))
        await asyncio.sleep(0)
        task.cancel()

    async def clear_up_very_slowly(txn):
        try:
            await asyncio.Event().wait()
        finally:
            for _ in range(2 * _tasks.TURNS):
                await asyncio.sleep(0)

    monkeypatch.setattr(_tasks, "sys", SimpleNamespace(version_info=(3, 10)))
    asyncio.run(transact(cluster, body))
    assert client.read(seats.get("p", "k"))
