"""The Python client, against a healthy cluster."""

import asyncio
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PATIENCE, orders, payments, seats
from ledgerline import (
    ABSENT,
    PRESENT,
    Aborted,
    AsyncClient,
    Client,
    Entry,
    Equals,
    Item,
    OutcomeUnknown,
    Rejected,
    Unavailable,
    Version,
    new_id,
)


def test_every_operation_and_read(client):
    first = client.commit(
        payments.open("bank", overdraft=True),
        payments.open("ada"),
        payments.transfer("bank", "ada", 70, memo="gift"),
        seats.put("A", "1", "ada", if_=ABSENT),
        seats.put("A", "2", "bob"),
        seats.add("A", "left", 5, max=5),
        orders.put("ada", "o1", {"state": "paid", "big": 2**70}),
        orders.put("ada", "o2", {"state": "paid"}),
        orders.put("ada", "null", None),
    )
    second = client.commit(
        seats.check("A", "1", if_=Version(first.timestamp)),
        seats.delete("A", "2", if_=Equals("bob")),
        seats.add("A", "left", -5, min=0),
        orders.check("ada", "null", if_=Equals(None)),
        orders.patch("ada", "o1", {"state": "refunded"}, if_=PRESENT),
        orders.delete("ada", "o2"),
    )
    then, now = first.timestamp, second.timestamp
    assert then < now
    assert client.read_all(
        seats.get("A", "2"),
        orders.get("ada", "null"),
        payments.balance("ada"),
        payments.balance("nobody"),
    ) == [None, Item("null", None, then), 70, None]
    assert client.read(seats.get("A", "2"), snapshot=then) == Item("2", "bob", then)
    assert client.read(seats.scan("A")).items == [Item("1", "ada", then), Item("left", 0, now)]
    assert client.read(payments.entries("ada")).items == [Entry(first.id, then, 70, "bank", "gift")]
    refunded = client.scan(orders.scan("ada", where={"state": "refunded"}))
    assert list(refunded) == [Item("o1", {"state": "refunded", "big": 2**70}, now)]

    with pytest.raises(Aborted) as caught:
        client.commit(seats.put("A", "3", "ada"), seats.add("A", "left", -1, min=0))
    abort = caught.value
    assert (abort.reason, abort.op, abort.transient) == ("out_of_bounds", 1, False)
    assert client.read(seats.get("A", "3")) is None
    with pytest.raises(Rejected) as caught:
        client.commit(payments.transfer("ada", "bank", -1))
    assert (caught.value.status, caught.value.field) == (400, "ops[0].amount")


def test_an_id_has_one_outcome(client):
    id, add = new_id(), seats.add("A", "n", 1)
    assert uuid.UUID(id).version == 7
    committed = client.commit(add, id=id)
    assert committed == client.commit(add, id=id) == client.lookup(id) == client.resolve(id)
    with pytest.raises(Rejected, match="other content"):
        client.commit(seats.add("A", "n", 2), id=id)

    unused = new_id()
    with pytest.raises(OutcomeUnknown):
        client.lookup(unused)
    with pytest.raises(Aborted, match="cancelled"):
        client.resolve(unused)
    with pytest.raises(Aborted, match="cancelled"):
        client.commit(add, id=unused)

    # It may have committed long ago, so no `Error` will do.
    ancient = "00000000" + new_id()[8:]
    for call in (client.lookup, client.resolve, lambda id: client.commit(add, id=id)):
        with pytest.raises(OutcomeUnknown, match="no longer known"):
            call(ancient)
    assert client.read(seats.get("A", "n")).value == 1


def test_a_scan_keeps_to_one_instant(client):
    client.commit(*(seats.put("A", key, "before") for key in "abcde"))
    seen = []
    for item in client.scan(seats.scan("A", limit=2)):
        client.commit(seats.put("A", "e", "after"))
        seen.append((item.key, item.value))
    assert seen == [(key, "before") for key in "abcde"]


def test_a_stale_read_stops_the_body(client):
    runs = []

    def body(txn):
        runs.append("began")
        txn.read(seats.get("A", "1"))
        if len(runs) == 1:
            client.commit(seats.put("A", "2", "rival"))
        found = txn.read(seats.get("A", "2"))
        runs.append("went on")
        txn.write(seats.put("A", "1", found.value))
        return found.value

    assert client.transact(body) == "rival"
    assert runs == ["began", "began", "went on"]


def test_a_refusal_of_what_a_stale_read_asked_for_is_tried_again(client):
    client.commit(orders.put("ada", "wish", "1"))

    def body(txn):
        wish = txn.read(orders.get("ada", "wish")).value
        if wish == "1":
            client.commit(orders.put("ada", "wish", "2"), seats.put("A", "1", "bob"))
        txn.write(seats.put("A", wish, "ada", if_=ABSENT))
        return wish

    assert client.transact(body) == "2"
    with pytest.raises(Aborted, match="condition_failed"):
        client.transact(body)


def test_a_buyer_who_puts_conditions_first_hears_taken_without_reading_again(client):
    runs = []

    def body(txn):
        txn.put_conditions_first()
        runs.append(txn.read(seats.get("A", "1")))
        client.commit(seats.put("A", "1", "bob"))
        txn.write(seats.put("A", "1", "ada", if_=ABSENT))

    with pytest.raises(Aborted, match="condition_failed"):
        client.transact(body)
    assert runs == [None]


def test_a_body_that_swallows_its_conflict_or_raises_writes_nothing(client):
    runs = []

    def body(txn):
        runs.append(txn.read(seats.get("A", "1")))
        txn.write(seats.put("A", "1", "written"))
        if len(runs) > 1:
            raise KeyError
        client.commit(seats.put("A", "2", "rival"))
        with pytest.raises(Aborted):
            txn.read(seats.get("A", "2"))

    with pytest.raises(KeyError):
        client.transact(body)
    assert client.read(seats.get("A", "1")) is None


def test_threads_lose_no_update(client):
    def append(txn):
        found = txn.read(seats.get("A", "tally"))
        txn.write(seats.put("A", "tally", (found.value if found else "") + "|"))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(client.transact, [append] * 40))
    assert client.read(seats.get("A", "tally")).value == "|" * 40


def test_asyncio_tasks_lose_no_update_and_sell_a_seat_once(cluster):
    async def append(txn):
        reads = txn.read(seats.get("A", "tally")), txn.read(orders.get("A", "tally"))
        tally, twin = await asyncio.gather(*reads)
        assert (tally and tally.value) == (twin and twin.value)
        longer = (tally.value if tally else "") + "|"
        txn.write(seats.put("A", "tally", longer), orders.put("A", "tally", longer))

    async def main():
        async with AsyncClient(cluster.urls, timeout=PATIENCE) as client:
            await asyncio.gather(*(client.transact(append) for _ in range(10)))
            assert (await client.read(seats.get("A", "tally"))).value == "|" * 10

            def buy(buyer):
                seat = seats.put("B", "1", buyer, if_=ABSENT)
                return client.commit(seat, orders.put("all", buyer, {}))

            ends = await asyncio.gather(*(buy(str(n)) for n in range(300)), return_exceptions=True)
            [(winner, sale)] = [it for it in enumerate(ends) if not isinstance(it[1], Aborted)]
            assert [it.key async for it in client.scan(orders.scan("all"))] == [str(winner)]
            assert await client.lookup(sale.id) == await client.resolve(sale.id) == sale

    asyncio.run(main())


def test_a_secure_cluster_needs_its_authority_and_a_token(secure_cluster, monkeypatch):
    urls, add = secure_cluster.urls, seats.add("A", "n", 1)
    token, ca_file = secure_cluster.env["LEDGERLINE_TOKEN"], secure_cluster.env["LEDGERLINE_CA"]
    with Client(urls, token=token, timeout=2) as client:
        with pytest.raises(Unavailable, match="CERTIFICATE_VERIFY_FAILED"):
            client.commit(add)
    with Client(urls, token="wrong", ca_file=ca_file, timeout=PATIENCE) as client:
        with pytest.raises(Rejected) as caught:
            client.commit(add)
    assert caught.value.status == 401
    with Client(urls, token=token, ca_file=ca_file, timeout=PATIENCE) as client:
        client.commit(add)

    for name in ("LEDGERLINE_URLS", "LEDGERLINE_TOKEN", "LEDGERLINE_CA"):
        monkeypatch.setenv(name, secure_cluster.env[name].replace("https://", ""))

    async def count():
        async with AsyncClient(timeout=PATIENCE) as client:
            return await client.read(seats.get("A", "n"))

    assert asyncio.run(count()).value == 1
