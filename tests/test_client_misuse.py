"""What the Python client cannot honour, it refuses."""

import asyncio
from concurrent.futures import Future

import pytest

from harness import seats
from ledgerline import Aborted, AsyncClient, Client, Equals


def test_an_empty_list_of_coordinators_does_not_mean_the_environments_cluster(monkeypatch):
    monkeypatch.setenv("LEDGERLINE_URL", "http://127.0.0.1:1")
    for urls in ([], ""):
        with pytest.raises(ValueError, match="URLs"):
            Client(urls)


def test_a_write_that_would_never_be_sent_is_an_error(client):
    ended = client.transact(lambda txn: txn)
    with pytest.raises(RuntimeError, match="has ended"):
        ended.write(seats.put("p", "k", "v"))

    async def body(txn):
        txn.write(seats.put("p", "k", "v"))

    with pytest.raises(TypeError, match="AsyncClient"):
        client.transact(body)
    with pytest.raises(Aborted, match="condition_failed"):
        client.commit(seats.add("p", "n", 1, if_=Equals(7)))


def test_a_token_is_never_sent_in_the_clear():
    with pytest.raises(ValueError, match="https"):
        Client(["https://127.0.0.1:1", "http://127.0.0.1:2"], token="secret")


async def sell_async(txn):
    txn.write(seats.put("p", "late", "v"))


def sell_lazily(txn):
    yield txn.write(seats.put("p", "late", "v"))


@pytest.mark.parametrize("rest", [sell_async, sell_lazily])
def test_a_body_that_returns_its_work_undone_commits_nothing(cluster, client, rest):
    def body(txn):
        txn.write(seats.put("p", "early", "v"))
        return rest(txn)

    async def forgets_to_await(txn):
        return body(txn)

    async def through_asyncio():
        async with AsyncClient(cluster.urls) as it:
            await it.transact(forgets_to_await)

    with pytest.raises(TypeError, match="has not run"):
        client.transact(body, id=client.new_id())
    with pytest.raises(TypeError, match="has not run"):
        asyncio.run(through_asyncio())
    assert client.read(seats.scan("p")).items == []
    assert list(client.transact(lambda txn: (n for n in range(2)))) == [0, 1]


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_task_that_waits_for_something_else_stops_the_commit_unless_it_is_cancelled(
    cluster, client, has_begun
):
    async def buy(cancels):
        async def write_the_order(txn):
            await asyncio.Event().wait()
            txn.write(seats.put("p", "late", "v"))

        async def body(txn):
            txn.write(seats.put("p", "early", "v"))
            task = asyncio.create_task(write_the_order(txn))
            if has_begun:
                await asyncio.sleep(0)
            return [task, cancels and task.cancel()]

        async with AsyncClient(cluster.urls) as it:
            await it.transact(body)

    with pytest.raises(RuntimeError, match="returned before"):
        asyncio.run(buy(cancels=False))
    assert client.read(seats.scan("p")).items == []
    asyncio.run(buy(cancels=True))
    assert client.read(seats.get("p", "early"))


def test_a_body_that_returns_a_future_of_its_work_commits_nothing(client):
    def body(txn):
        txn.write(seats.put("p", "early", "v"))
        return Future()

    with pytest.raises(RuntimeError, match="returned before"):
        client.transact(body)
    assert client.read(seats.scan("p")).items == []
