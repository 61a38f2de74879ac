"""The Python client dates no id ahead of the cluster, whatever its own clock does."""

import asyncio
import time
import uuid

import pytest

from harness import PATIENCE, seats
from ledgerline import AsyncClient, Client, Rejected, new_id
from ledgerline._clock import DATE_HEADER, Clock

HOUR_S = 3_600


@pytest.fixture
def set_clock(monkeypatch):
    def ahead_by(seconds):
        monkeypatch.setattr(time, "time", lambda: real_ns() / 1e9 + seconds)
        monkeypatch.setattr(time, "time_ns", lambda: real_ns() + seconds * 10**9)

    real_ns = time.time_ns
    return ahead_by


def hours_ahead(id):
    return round(((uuid.UUID(id).int >> 80) / 1000 - time.clock_gettime(0)) / HOUR_S)


def test_ids_keep_to_the_cluster_while_the_clock_is_set_ahead_and_back(client, set_clock):
    large = [seats.put("p", f"{it}", "x" * 1_000) for it in range(2_000)]
    for lead_s, ops in [(HOUR_S, large), (2 * HOUR_S, []), (0, [])]:
        set_clock(lead_s)
        ids = client.commit(seats.add("p", "n", 1), *ops).id, client.new_id(), new_id()
        assert [hours_ahead(it) for it in ids] == [0, 0, 0]
    assert client.read(seats.get("p", "n")).value == 3


def test_a_crowd_of_first_commits_are_each_made_once_under_a_right_date(cluster, set_clock):
    async def sell():
        async with AsyncClient(cluster.urls, timeout=PATIENCE) as it:
            saved = it.commit(seats.add("p", "n", 1), id=new_id())
            return await asyncio.gather(
                saved, *(it.commit(seats.add("p", "n", 1)) for _ in range(50))
            )

    set_clock(HOUR_S)
    _, *drawn = asyncio.run(sell())
    assert {hours_ahead(it.id) for it in drawn} == {0}
    with Client(cluster.urls, timeout=PATIENCE) as client:
        assert hours_ahead(client.new_id()) == 0
        assert client.read(seats.get("p", "n")).value == 51


def test_a_first_commit_is_dated_rightly_though_another_call_hears_the_date_first(
    cluster, set_clock
):
    async def sell(turns):
        async with AsyncClient(cluster.urls, timeout=PATIENCE) as it:
            sale = asyncio.create_task(it.commit(seats.add("p", "n", 1)))
            for _ in range(turns):
                await asyncio.sleep(0)
            it.new_id()
            return (await sale).id

    set_clock(HOUR_S)
    assert [hours_ahead(asyncio.run(sell(turns))) for turns in range(6)] == [0] * 6


def test_a_clock_that_is_a_day_ahead_has_its_first_commit_rejected(cluster, set_clock):
    set_clock(24 * HOUR_S)
    with Client(cluster.urls) as client, pytest.raises(Rejected):
        client.commit(seats.add("p", "n", 1))


def test_an_answer_without_a_date_counts_only_once_the_others_have_had_their_time(monkeypatch):
    clock = Clock()
    clock.hear({}, time.monotonic())
    assert not clock.is_checked()
    monkeypatch.setattr("ledgerline._clock.UNDATED_S", 0)
    clock.hear({}, time.monotonic())
    assert clock.is_checked()


def test_a_slow_cluster_does_not_date_the_ids_that_are_for_another(client):
    client.new_id()
    slow = Clock()
    slow.hear({DATE_HEADER: f"{int(1000 * (time.time() - 5 * HOUR_S))}"}, time.monotonic())
    assert hours_ahead(new_id()) == 0
