"""`transact` under an id that was saved, as by a process that may crash and call again."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PATIENCE, seats
from ledgerline import Aborted, AsyncClient, new_id


class Taken(Exception):
    pass


def count(txn):
    """Nothing but its id stops this from taking effect twice."""
    txn.read(seats.get("A", "cold"))
    txn.write(seats.add("A", "sold", 1))
    return "counted"


def take_or_raise(txn):
    if txn.read(seats.get("A", "1")):
        raise Taken
    txn.write(seats.put("A", "1", "ada"))
    return "taken"


def take_or_pass(txn):
    if txn.read(seats.get("A", "2")):
        return "someone has it"
    txn.write(seats.put("A", "2", "ada"))
    return "taken"


def test_a_second_call_changes_nothing_and_is_not_misled_by_what_the_first_wrote(client):
    for body, value in [(count, "counted"), (take_or_raise, "taken"), (take_or_pass, "taken")]:
        id = new_id()
        assert [client.transact(body, id=id) for _ in range(3)] == [value, None, None]
        assert client.resolve(id).id == id
    assert client.read(seats.get("A", "sold")).value == 1

    with pytest.raises(Taken):
        client.transact(take_or_raise, id=new_id())
    assert client.transact(take_or_pass, id=new_id()) == "someone has it"


def test_calls_that_race_under_one_id_take_effect_once(cluster, client):
    async def race(id):
        async def body(txn):
            await txn.read(seats.get("A", "cold"))
            txn.write(seats.add("A", "sold", 1))

        async with AsyncClient(cluster.urls, timeout=PATIENCE) as racer:
            await asyncio.gather(*(racer.transact(body, id=id) for _ in range(8)))

    id = new_id()
    with ThreadPoolExecutor(8) as pool:
        assert "counted" in pool.map(lambda _: client.transact(count, id=id), range(8))
    asyncio.run(race(new_id()))
    assert client.read(seats.get("A", "sold")).value == 2


def test_an_id_that_was_aborted_or_cancelled_never_commits(client):
    def overtaken(txn):
        count(txn)
        client.commit(seats.put("A", "cold", "rival"))

    conflicted, cancelled, refused = new_id(), new_id(), new_id()
    with pytest.raises(Aborted, match="conflict"):
        client.transact(overtaken, id=conflicted)
    with pytest.raises(Aborted, match="cancelled"):
        client.resolve(cancelled)
    client.transact(take_or_raise)
    with pytest.raises(Taken):
        client.transact(take_or_raise, id=refused)
    for id, reason in [(conflicted, "conflict"), (cancelled, "cancelled"), (refused, "cancelled")]:
        with pytest.raises(Aborted, match=reason):
            client.transact(count, id=id)
    assert client.read(seats.get("A", "sold")) is None


def test_only_one_call_gets_the_value_of_a_body_that_only_writes(cluster, client):
    def sell(txn):
        txn.write(seats.add("A", "sold", 1))
        return "receipt"

    async def race(id):
        async def body(txn):
            return sell(txn)

        async with AsyncClient(cluster.urls, timeout=PATIENCE) as racer:
            return await asyncio.gather(*(racer.transact(body, id=id) for _ in range(8)))

    id = new_id()
    assert [client.transact(sell, id=id) for _ in range(2)] == ["receipt", None]
    assert asyncio.run(race(new_id())).count("receipt") == 1
    assert client.read(seats.get("A", "sold")).value == 2


def test_a_repeat_that_writes_other_keys_is_not_told_that_it_failed(client):
    """To the cluster, these are the calls of two purchases that share an id by mistake."""
    free_seats, id = iter("12"), new_id()

    def buy_any_seat(txn):
        txn.write(seats.put("A", seat := next(free_seats), "ann"))
        return seat

    assert [client.transact(buy_any_seat, id=id) for _ in range(2)] == ["1", None]


def test_nor_is_a_repeat_by_a_program_that_was_changed_after_its_crash(client):
    def buy(txn):
        txn.write(seats.put("A", "1", "ann"))

    def buy_and_count(txn):
        txn.write(seats.put("A", "2", "ann"), seats.add("A", "sold", 1))

    id = new_id()
    assert [client.transact(body, id=id) for body in (buy, buy_and_count)] == [None, None]
    assert [bool(client.read(seats.get("A", seat))) for seat in "12"] == [True, False]
