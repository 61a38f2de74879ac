"""The Python clients put a crowd's commits in batches, and keep the crowd to a window."""

import asyncio
import json
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack

import httpx
import pytest

from harness import PATIENCE, orders, seats
from ledgerline import ABSENT, Aborted, AsyncClient, Client, Committed, Rejected, _window, new_id
from ledgerline._batches import Batch
from test_client_connections import LOOK, absent, coordinator
from test_client_faults import losing_answers

CROWD = 300


@pytest.fixture
def batches(monkeypatch):
    """The size of each batch so far."""
    sizes, request = [], Batch.request

    def counted(batch, connection):
        sizes.append(len(batch.members))
        return request(batch, connection)

    monkeypatch.setattr(Batch, "request", counted)
    return sizes


def in_tasks(urls, commits, **options):
    async def main():
        async with AsyncClient(urls, timeout=PATIENCE, **options) as client:
            calls = (client.commit(*ops, id=id) for ops, id in commits)
            return await asyncio.gather(*calls, return_exceptions=True)

    return asyncio.run(main())


def in_threads(urls, commits, **options):
    with Client(urls, timeout=PATIENCE, **options) as client, ThreadPoolExecutor(CROWD) as pool:
        calls = [pool.submit(client.commit, *ops, id=id) for ops, id in commits]
    return [call.exception() or call.result() for call in calls]


either_client = pytest.mark.parametrize("at_once", [in_tasks, in_threads])


@either_client
def test_each_commit_in_a_batch_ends_as_it_would_alone(cluster, client, batches, at_once):
    client.commit(seats.put("A", "taken", "ada"))
    keys = [[str(n), "taken", ""][n % 3] for n in range(CROWD)]
    commits = [([seats.put("A", key, "bob", if_=ABSENT)], new_id()) for key in keys]
    commits[2] = [seats.put("A", "2", "bob")], "no id \u2028"
    ends = at_once(cluster.urls, commits)
    assert [type(end) for end in ends] == [Committed, Aborted, Rejected] * (CROWD // 3)
    assert [end.field for end in ends[2:6:3]] == ["id", "ops[0].key"]
    versions = {it.key: it.version for it in client.scan(seats.scan("A")) if it.value == "bob"}
    assert versions == {str(n): ends[n].timestamp for n in range(0, CROWD, 3)}
    assert batches


@either_client
def test_a_batch_whose_answer_is_lost_counts_once(cluster, client, batches, at_once):
    with losing_answers(cluster.urls[0], 6) as (url, lost):
        ends = at_once(url, [([seats.add("A", "sold", 1)], None)] * CROWD)
    assert {type(end) for end in ends} == {Committed} and len(lost) >= 6 and batches
    assert client.read(seats.get("A", "sold")).value == CROWD


def test_a_refused_token_rejects_every_commit_of_a_batch(secure_cluster, batches):
    commits, ca = [([seats.add("A", "sold", 1)], None)] * 9, secure_cluster.env["LEDGERLINE_CA"]
    ends = in_tasks(secure_cluster.urls, commits, token="wrong", ca_file=ca)
    assert {(type(end), end.status) for end in ends} == {(Rejected, 401)} and batches


@pytest.mark.parametrize("status", [400, 403, 413, 500])
def test_a_batch_that_is_refused_for_one_commit_fails_no_other(monkeypatch, status):
    def answer(request):
        if b"poison" in request.content:
            refused.append(request.url.path)
            return httpx.Response(status if "batch" in refused[-1] else 400, json={"detail": "no"})
        asked = json.loads(request.content)
        results = [
            {"index": n, "status": 200, "outcome": "committed", "id": it["id"], "timestamp": "1"}
            for n, it in enumerate(asked.get("transactions", [asked]))
        ]
        whole = {"results": results, "window": 99}
        return httpx.Response(200, json=whole if "transactions" in asked else results[0])

    refused, played = [], httpx.MockTransport(answer)
    monkeypatch.setattr("httpx._client.AsyncHTTPTransport", lambda **_: played)
    values = ["ada", "poison"] * 20
    ends = in_tasks("127.0.0.1:1", [([seats.put("A", "1", it)], None) for it in values])
    assert {type(end) for end in ends[::2]} == {Committed}
    assert Committed not in map(type, ends[1::2])
    assert "/v1/batch" in refused


def test_large_commits_do_not_make_a_batch_too_large(cluster):
    commits = [([seats.put("A", str(n), "x" * 200_000)], None) for n in range(30)]
    assert {type(end) for end in in_tasks(cluster.urls, commits)} == {Committed}


def test_a_commit_that_waits_for_a_shard_holds_up_no_other_in_its_batch(cluster, batches):
    async def main():
        async with AsyncClient(cluster.urls, timeout=PATIENCE) as client:
            stuck = asyncio.create_task(client.commit(orders.put("A", "1", {}), id=new_id()))
            await asyncio.create_task(client.commit(seats.put("A", "1", "ada")))
            assert not stuck.done() and batches[0] == 2

    with cluster.paused(*cluster.group("orders-0")["members"]):
        asyncio.run(main())


@pytest.mark.parametrize("turns", range(1, 5))
def test_a_commit_ends_though_every_task_was_cancelled_just_before_it(cluster, turns):
    """As at a shutdown, after which a program releases its holds."""

    async def main():
        async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as client:
            hold = asyncio.create_task(client.commit(seats.put("A", "1", "held")))
            for _ in range(turns):
                await asyncio.sleep(0)
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()
            await asyncio.wait([hold])
            await asyncio.wait_for(client.commit(seats.delete("A", "2")), PATIENCE)

    asyncio.run(main())


def test_a_result_about_another_id_is_no_answer(monkeypatch):
    """The coordinator swaps two results, then answers in plain JSON as if `Accept` were lost."""
    orders_told = [[1, 0], [0, 1]]

    def answer(request):
        ids = [it["id"] for it in json.loads(request.content)["transactions"]]
        results = [
            {"index": index, "status": 200, "outcome": "committed", "id": id, "timestamp": id}
            for index, id in zip(orders_told.pop(0), ids, strict=True)
        ]
        return httpx.Response(200, json={"results": results, "window": 9})

    played = httpx.MockTransport(answer)
    monkeypatch.setattr("httpx._client.AsyncHTTPTransport", lambda **_: played)
    monkeypatch.setattr("ledgerline._calls.back_off", lambda _: 0.0)
    ends = in_tasks("127.0.0.1:1", [([seats.add("A", "sold", 1)], None)] * 2)
    assert [end.timestamp for end in ends] == [end.id for end in ends] and not orders_told


def test_a_client_that_is_short_of_cpu_keeps_to_its_window():
    async def main(url):
        async with AsyncClient(url, timeout=PATIENCE) as client:
            crowd = [asyncio.create_task(client.read(LOOK)) for _ in range(1_000)]
            for _ in range(12):
                await asyncio.sleep(0)
                time.sleep(0.08)
            return len(crowd) - len(client._connections.get().windows["read"]._waiting)

    with coordinator(reads=lambda _: time.sleep(2) or absent(_)) as (url, _):
        assert asyncio.run(main(url)) == 32


def test_an_old_call_gives_up_its_place_only_if_it_is_stuck_rather_than_slow(monkeypatch):
    class Clock:
        now = 0.0
        monotonic = classmethod(lambda clock: clock.now)

    def review_after(seconds):
        Clock.now += seconds
        timers.pop()()
        return sum(ticket.done() for ticket in tickets)

    monkeypatch.setattr(_window, "time", Clock)
    timers, tickets = [], [Future() for _ in range(99)]
    window = _window.Window(4, 1.0, lambda _, review: timers.append(review))
    for ticket in tickets:
        window.enter(ticket)
    assert review_after(1.5) == 4, "the timer was late, so the process is overloaded"
    window.leave(tickets[0], is_answered=True)
    assert review_after(1.0) == 5, "answers come in order, so the cluster is merely slow"
    window.leave(tickets[4], is_answered=True)
    assert review_after(1.0) == 9, "three have been overtaken"
    assert review_after(1.0) == 13, "nothing moves"


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_crowd_counts_once_when_its_coordinator_fails_within_batches(
    cluster, client, monkeypatch, fault
):
    leader, count = cluster.leader("decision-0"), 5_000
    first = cluster.urls.index(cluster.nodes[leader]["http"])
    monkeypatch.setattr("random.randrange", lambda _: first)

    async def main():
        async with AsyncClient(cluster.urls, timeout=PATIENCE) as crowd:

            async def buy(number):
                await crowd.commit(seats.add("A", "sold", 1), orders.put("A", str(number), {}))
                if number == count // 5:
                    faults[fault]()

            await asyncio.gather(*map(buy, range(count)))

    with ExitStack() as pause:
        faults = {
            "kill": lambda: cluster.kill(leader),
            "pause": lambda: pause.enter_context(cluster.paused(leader)),
        }
        asyncio.run(main())
    assert client.read(seats.get("A", "sold")).value == count
    assert sum(1 for _ in client.scan(orders.scan("A", limit=count))) == count
