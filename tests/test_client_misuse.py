"""What the Python client cannot honour, it refuses."""

import asyncio
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from functools import partial

import pytest

from harness import PATIENCE, seats
from ledgerline import Aborted, AsyncClient, Client, Equals, Unavailable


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


def test_a_feed_ends_when_its_client_is_closed(cluster, client):
    async def follow():
        async with AsyncClient(cluster.urls, timeout=PATIENCE) as it:
            await anext(pages := it.changes("now"))
        await anext(pages)

    with pytest.raises(Unavailable, match="closed"):
        asyncio.run(follow())
    next(pages := client.changes("now"))
    client.close()
    with pytest.raises(Unavailable, match="closed"):
        next(pages)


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


def test_a_blocking_body_commits_only_if_the_jobs_that_it_returns_have_succeeded(client):
    def buy(seat, has_price, wrap):
        def pay(txn):
            if not has_price:
                raise LookupError("no price")
            txn.write(seats.put(seat, "paid", "v"))

        def body(txn):
            txn.write(seats.put(seat, "taken", "v"))
            wait([paying := pool.submit(pay, txn)])
            return wrap(paying)

        client.transact(body)

    with ThreadPoolExecutor() as pool:
        for number, wrap in enumerate([lambda it: it, lambda it: {"payments": [(1, it)]}]):
            with pytest.raises(RuntimeError, match="work failed") as refusal:
                buy(f"{number}", False, wrap)
            assert isinstance(refusal.value.__cause__, LookupError)
            assert client.read(seats.scan(f"{number}")).items == []
            buy(f"{number}", True, wrap)
            assert len(client.read(seats.scan(f"{number}")).items) == 2


@pytest.mark.parametrize("is_queued", [False, True])
def test_a_job_that_was_given_the_transaction_stops_the_commit_until_it_ends(client, is_queued):
    def pay(txn):
        has_returned.wait(PATIENCE)
        txn.write(seats.put("p", "late", "v"))

    def body(txn):
        txn.write(seats.put("p", "early", "v"))
        if is_queued:
            pool.submit(has_returned.wait, PATIENCE)
        pool.submit(partial(pay, txn=txn))

    has_returned = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        try:
            with pytest.raises(RuntimeError, match="returned before"):
                client.transact(body)
        finally:
            has_returned.set()
    assert client.read(seats.scan("p")).items == []


@pytest.mark.parametrize("way", ["by position", "by name", "in a thread's list"])
def test_work_that_is_on_its_way_to_a_worker_stops_the_commit(client, way):
    def pay(txn):
        has_returned.wait(PATIENCE)

    def body(txn):
        txn.write(seats.put("p", "early", "v"))
        if way == "by position":
            pool.submit(pay, txn)
        elif way == "by name":
            pool.submit(pay, txn=txn)
        else:
            threading.Thread(target=pay, args=[txn]).start()

    has_returned = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        # The worker then waits for a job.
        pool.submit(int).result()
        client.read_all()
        try:
            with pytest.raises(RuntimeError, match="returned before"):
                client.transact(body)
        finally:
            has_returned.set()
    assert client.read(seats.scan("p")).items == []


def test_a_thread_that_has_done_its_part_may_take_a_moment_to_end(client):
    def body(txn):
        def pay():
            txn.write(seats.put("p", "k", "v"))
            has_paid.set()
            time.sleep(0.05)

        threading.Thread(target=pay).start()
        has_paid.wait(PATIENCE)

    has_paid = threading.Event()
    client.transact(body)
    assert client.read(seats.get("p", "k"))


def test_a_conflict_that_fails_a_returned_job_runs_the_body_again(client):
    def body(txn):
        txn.read(seats.get("p", "k"))
        if not runs:
            client.commit(seats.put("p", "k", "first"))
        runs.append(pool.submit(txn.read, seats.get("p", "k")))
        wait(runs)
        txn.write(seats.put("p", "k", "second"))
        return runs[-1]

    runs = []
    with ThreadPoolExecutor() as pool:
        assert client.transact(body).result().value == "first"


def test_a_body_may_keep_its_transaction_where_threads_are_greenlets(client, monkeypatch):
    with monkeypatch.context() as patch:
        # As gevent does.
        patch.setattr(threading, "get_ident", lambda: -1)
        kept = []
        client.transact(kept.append)
    assert len(kept) == 1


def test_the_search_of_a_value_loads_no_lazy_field(client):
    @dataclass(init=False)
    class Order:
        lines: list[str]

        def __getattr__(self, name):
            raise LookupError("the session is closed")

    def body(txn):
        txn.write(seats.put("p", "k", "v"))
        return [Order()]

    client.transact(body)
    assert client.read(seats.get("p", "k"))
