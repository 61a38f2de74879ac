"""Runs the guide's recipes, as they are printed there, from many threads at once."""

import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice

import pytest

from harness import PATIENCE, ROOT, dev, orders, payments, seats
from ledgerline import Aborted, Client, new_id

WRITERS = 64
ITEMS = 1_500


@pytest.fixture(scope="module")
def guide(tmp_path_factory):
    """What the guide's Python has defined by its end."""
    code = re.findall(r"^```python\n(.*?)^```", (ROOT / "docs/guide.md").read_text(), re.S | re.M)
    with dev(tmp_path_factory.mktemp("recipes") / "dev-cluster") as cluster:
        with Client(cluster.urls, timeout=PATIENCE) as client:
            names = {"given": client}
            exec("".join(code).replace("= Client()", "= given"), names)
            yield type("Guide", (), names)


def at_once(work, count):
    with ThreadPoolExecutor(WRITERS) as threads:
        return list(threads.map(work, range(count)))


def while_writing(write, consume):
    """Two consumers run beside the writers, and then until nothing is left."""
    with ThreadPoolExecutor(3) as threads:
        writing = threads.submit(at_once, write, ITEMS)

        def consumer():
            while not writing.done():
                consume()
            while consume():
                pass

        for task in [writing, threads.submit(consumer), threads.submit(consumer)]:
            task.result()


def counts_in(client, partition):
    return Counter(item.value for item in client.scan(seats.scan(partition)))


def test_a_queue_gives_each_item_once(guide):
    while_writing(
        lambda n: guide.client.commit(guide.enqueue(f"{n:05}")),
        lambda: guide.take(lambda order: seats.add("taken", order, 1)),
    )
    assert counts_in(guide.client, "taken") == {1: ITEMS}


def test_a_log_gives_each_item_once_even_if_a_page_ends_within_a_commit(guide):
    while_writing(
        lambda n: guide.client.commit(*(guide.append(f"{n}-{part}") for part in range(3))),
        lambda: guide.follow(lambda order: seats.add("followed", order, 1)),
    )
    assert counts_in(guide.client, "followed") == {1: 3 * ITEMS}


def test_pages_at_one_snapshot_miss_nothing_while_keys_move(guide):
    client, count = guide.client, 200
    client.commit(*(seats.put("moving", f"z{n}", str(n)) for n in range(count)))

    def move_or_list(n):
        if n % 8 == 0:
            listed = [int(item.value) for item in client.scan(seats.scan("moving", limit=20))]
            assert sorted(listed) == list(range(count))
        client.commit(seats.delete("moving", f"z{n}"), seats.put("moving", f"a{n}", str(n)))

    at_once(move_or_list, count)


def test_one_of_many_buyers_gets_the_seats_and_is_refunded_once(guide):
    client = guide.client
    client.commit(orders.delete("bob", "order-1"))
    before = client.read(payments.balance("bob"))
    sale = guide.checkout("bob", "order-1", ["20", "21"])
    told = Counter(at_once(lambda _: guide.settle(lambda: client.commit(*sale)), WRITERS))
    assert told == {"bought": 1, "not bought: condition_failed": WRITERS - 1}
    assert sorted(at_once(lambda _: client.transact(guide.refund), 16)) == [0] * 15 + [4_000]
    assert client.read(payments.balance("bob")) == before


def test_resends_and_a_resolve_of_one_id_agree_with_the_data(guide):
    client, ids = guide.client, [new_id() for _ in range(100)]

    def send_or_resolve(n):
        id = ids[n // 3]
        if n % 3 == n // 3 % 3:
            return guide.settle(lambda: client.resolve(id))
        return guide.settle(lambda: client.commit(seats.add("resent", id, 1), id=id))

    told = at_once(send_or_resolve, 3 * len(ids))
    sold = {item.key: item.value for item in client.scan(seats.scan("resent"))}
    assert [int(it == "bought") for it in told] == [sold.get(id, 0) for id in ids for _ in "123"]


def test_an_interactive_transaction_under_a_saved_id_takes_effect_once(guide):
    client, id = guide.client, new_id()
    before = client.read(payments.balance("bob"))
    assert at_once(lambda _: client.transact(guide.tip, id=id), 16).count("tipped") == 1
    assert client.read(payments.balance("bob")) == before - before // 100


QUEUES = pytest.mark.parametrize(("add", "worker"), [("enqueue", "take"), ("append", "follow")])


def work_off(worker, work):
    """How many items the worker says that it has done, by the time that it finds no more."""
    counts = list(islice(iter(lambda: worker(work), 0), 100))
    assert len(counts) < 100, "the queue stands still"
    return sum(counts)


@QUEUES
def test_a_queue_raises_at_a_bad_item_and_goes_on_once_that_is_mended(guide, add, worker):
    client, add, worker = guide.client, getattr(guide, add), getattr(guide, worker)
    sellers = [f"{worker.__name__}-{n:02}" for n in range(40)]
    client.commit(*(payments.open(it) for it in sellers if it != sellers[25]), *map(add, sellers))

    def pay(seller):
        return payments.transfer("queues", seller, 1)

    with pytest.raises(Aborted, match="unknown_account"):
        work_off(worker, pay)
    client.commit(payments.open(sellers[25]))
    assert work_off(worker, pay) == 15
    assert client.read_all(*map(payments.balance, sellers)) == [1] * 40


@QUEUES
def test_a_queue_passes_a_page_that_is_too_large_for_one_commit(guide, add, worker):
    client, names = guide.client, [f"large-{worker}-{n}" for n in range(50)]
    for name in names:
        client.commit(orders.put("bob", name, {"text": "x" * 200_000}), getattr(guide, add)(name))
    assert work_off(getattr(guide, worker), guide.mark_printed) == len(names)
    assert all(client.read(orders.get("bob", name)).value["printed"] for name in names)


@QUEUES
def test_a_worker_blames_no_item_that_a_rival_has_just_done(guide, add, worker, monkeypatch):
    client, name, worker = guide.client, f"raced-{worker}", getattr(guide, worker)
    client.commit(getattr(guide, add)(name))

    def work(item):
        return seats.add("raced", item, 1)

    def lose_the_race(*ops):
        monkeypatch.undo()
        assert worker(work) == 1
        raise Aborted(None, "insufficient_funds", len(ops) - 1)

    monkeypatch.setattr(client, "commit", lose_the_race)
    assert worker(work) == 0
    assert client.read(seats.get("raced", name)).value == 1


def test_a_hold_takes_seats_once_and_is_paid_for_once(guide):
    client, before = guide.client, guide.client.read(payments.balance("bob"))
    client.commit(*(seats.put("jazz/B", f"Z-{place}", "free/10") for place in range(8)))

    def hold(_):
        with suppress(Aborted):
            return guide.hold("clicked", 2, new_id())

    [held] = filter(None, at_once(hold, 8))
    assert at_once(lambda _: guide.pay("clicked"), 8) == [True] * 8
    assert client.read(payments.balance("bob")) == before - 20
    taken = [it.key for it in client.scan(seats.scan("jazz/B")) if it.value == "clicked"]
    assert taken == list(held)

    [seat] = guide.hold("robbed", 1, new_id())
    client.commit(seats.put("jazz/B", seat, "free/10"))
    assert not guide.pay("robbed")
    assert client.read(payments.balance("bob")) == before - 20
