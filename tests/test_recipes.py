"""Runs the guide's recipes, as they are printed there, from many threads at once."""

import multiprocessing
import os
import re
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import datetime, timezone
from functools import partial
from itertools import chain, count, islice
from random import Random
from threading import Lock, Thread, Timer, get_ident

import pytest
from cryptography.exceptions import InvalidTag

from harness import PATIENCE, ROOT, dev, eventually, orders, payments, seats
from ledgerline import ABSENT, Aborted, Client, OutcomeUnknown, Rejected, Unavailable, new_id

WRITERS = 64
ITEMS = 1_500


def run_the_guide(directory):
    """Yields what the guide's Python has defined by its end."""
    code = re.findall(r"^```python\n(.*?)^```", (ROOT / "docs/guide.md").read_text(), re.S | re.M)
    with dev(directory) as cluster, Client(cluster.urls, timeout=PATIENCE) as client:
        names = {"given": client, "cluster": cluster}
        exec("".join(code).replace("= Client()", "= given"), names)
        yield type("Guide", (), names)


@pytest.fixture(scope="module")
def guide(tmp_path_factory):
    yield from run_the_guide(tmp_path_factory.mktemp("recipes") / "dev-cluster")


@pytest.fixture(scope="module")
def forgetful(tmp_path_factory):
    """The same, on a cluster whose snapshots last three seconds instead of a minute."""
    directory = tmp_path_factory.mktemp("forgetful") / "dev-cluster"
    with dev(directory, keeps_data=True):
        file = directory / "cluster.toml"
    file.write_text(file.read_text().replace("versions_s = 60", "versions_s = 3"))
    yield from run_the_guide(directory)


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
    name = guide.full_name("bob", "clicked")
    taken = [it.key for it in client.scan(seats.scan("jazz/B")) if it.value == name]
    assert taken == list(held)

    [seat] = guide.hold("robbed", 1, new_id())
    client.commit(seats.put("jazz/B", seat, "free/10"))
    assert not guide.pay("robbed")
    assert client.read(payments.balance("bob")) == before - 20


class Killed(Exception):
    """The application dies here."""


@contextmanager
def mishaps(client, monkeypatch):
    """Of a thread's first hundred commits, some are never sent, lose their answer, or come late."""
    send, turns, dice, late = client._run_in_turn, Counter(), Random(1), []

    def deliver(call):
        with suppress(Aborted):
            send(call)

    def unreliably(call):
        turns[get_ident()] += 1
        match dice.randrange(9) if turns[get_ident()] <= 100 else None:
            case 0:
                raise Killed
            case 1:
                deliver(call)
            case 2:
                late.append(Timer(0.2, deliver, [call]))
                late[-1].start()
            case _:
                return send(call)
        raise OutcomeUnknown("", "staged")

    with monkeypatch.context() as patch:
        patch.setattr(client, "_run_in_turn", unreliably)
        yield
    for it in late:
        it.join()
    assert late


def again(call, *arguments):
    """As the guide advises."""
    while True:
        with suppress(Killed, OutcomeUnknown):
            return call(*arguments)


class Provider:
    """Loses every third answer, and notes any step that a real one would refuse."""

    def __init__(self):
        self.states, self.refused, self.lost, self.done = {}, [], set(), set()
        self.turns, self.lock = count(), Lock()

    def create(self, amount):
        self.states[payment := new_id()] = "new"
        return payment

    def step(self, payment, earlier, state):
        with self.lock:
            is_repeat = (payment, state) in self.done
            if self.states[payment] in earlier:
                self.states[payment] = state
                self.done.add((payment, state))
            elif not is_repeat and state != "authorized":
                self.refused.append((payment, state))
            if next(self.turns) % 3 == 0 and (payment, state) not in self.lost:
                self.lost.add((payment, state))
                raise Killed
            return self.states[payment] != "void"

    def authorize(self, payment):
        return self.step(payment, ["new"], "authorized")

    def capture(self, payment):
        self.step(payment, ["authorized"], "captured")

    def void(self, payment):
        self.step(payment, ["new", "authorized"], "void")

    def refund(self, payment):
        self.step(payment, ["captured"], "refunded")


def settle_all(guide, provider):
    while again(guide.settle_cards, provider):
        pass


def stock(client, block, places):
    client.commit(*(seats.put(block, f"A-{n:03}", "free/10") for n in range(places)))


def test_a_card_is_charged_if_and_only_if_the_seats_are_kept_though_payments_is_frozen(
    guide, monkeypatch
):
    client, provider, buyers = guide.client, Provider(), 48
    stock(client, "card/A", 2 * buyers)

    def buy(n):
        """Each clicks twice. A third pay at once, a third at the deadline, and a third never."""
        order, kind = f"card-{n // 2}", n // 2 % 3
        again(guide.hold_for_card, provider, "cy", order, "card/A", 1, 1 if kind else 600)
        time.sleep(kind and 0.8 + n / 200)
        return order, kind < 2 and again(guide.pay_by_card, provider, "cy", order)

    def states():
        return {it.key: it.value for it in client.scan(orders.scan("cy"))}

    frozen = [name for name in guide.cluster.nodes if name.startswith("payments")]
    with guide.cluster.paused(*frozen), mishaps(client, monkeypatch):
        told = at_once(buy, 2 * buyers)
        eventually("the lapses", lambda: not list(client.scan(seats.timers("cy"))))
        at_once(lambda _: settle_all(guide, provider), 2)
    paid = {order for order, it in states().items() if it["state"] == "paid"}
    assert {(order, order in paid) for order, _ in told} == {(it, bool(yes)) for it, yes in told}
    assert buyers / 3 <= len(paid) <= 2 * buyers / 3 and len(states()) == buyers
    holders = {guide.full_name("cy", it): 1 for it in paid}
    assert counts_in(client, "card/A") == {"free/10": 2 * buyers - len(paid), **holders}
    ends = {it["payment"]: "captured" if n in paid else "void" for n, it in states().items()}
    assert {payment: it for payment, it in provider.states.items() if it != "new"} == ends
    assert not provider.refused


@pytest.mark.parametrize("mishap", ["lapse", "lapse and void", "freed seat"])
def test_a_card_is_voided_if_the_hold_is_lost_while_it_is_authorized(guide, mishap, monkeypatch):
    client, provider, block = guide.client, Provider(), f"card/{mishap}"
    stock(client, block, 2)
    held = guide.hold_for_card(provider, mishap, "order", block, 2, 2).value
    assert guide.hold_for_card(provider, mishap, "order", block, 2).value["seats"] == held["seats"]
    assert guide.hold_for_card(provider, mishap, "too late", block, 2) is None
    assert guide.pay_by_card(provider, mishap, "too late") is False
    authorize = provider.authorize

    def lapse():
        eventually("the lapse", lambda: not client.read(seats.timer(mishap, "order/card")))

    def slowly(payment):
        if mishap == "freed seat":
            client.commit(seats.put(block, held["seats"][0], "free/10"))
        else:
            lapse()
        if mishap == "lapse and void":
            settle_all(guide, provider)
        return again(authorize, payment)

    monkeypatch.setattr(provider, "authorize", slowly)
    assert not guide.pay_by_card(provider, mishap, "order")
    lapse()
    settle_all(guide, provider)
    assert provider.states[held["payment"]] == "void" and not provider.refused
    if mishap == "freed seat":
        failed = eventually("a failure", lambda: list(client.scan(seats.timers(state="failed"))))
        assert [(it.partition, it.key) for it in failed] == [(mishap, "order/seats")]


def sell(guide, event, sales):
    """Returns the buyers, who have nothing to begin with. Every tenth ticket is free."""
    buyers = [f"{event}-{n}" for n in range(10)]
    guide.client.commit(*(payments.open(it, overdraft=True) for it in buyers), payments.open(event))
    for first in range(0, sales, 100):
        page = range(first, first + 100)
        ops = (guide.sale_for(event, buyers[n % 10], f"{n:05}", n % 10) for n in page)
        guide.client.commit(*chain(*ops))
    return buyers


def assert_refunded_once(client, event, buyers):
    assert client.read_all(*map(payments.balance, [event, *buyers])) == [0] * 11
    sold = [it for buyer in buyers for it in client.scan(orders.scan(buyer))]
    assert {it.value["state"] for it in sold} == {"refunded"}
    entries = Counter(it.memo for it in client.scan(payments.entries(event)))
    assert entries == {it.key: 2 for it in sold if it.value["total"]}


def test_two_workers_refund_each_order_once_while_sales_race_the_cancellation(guide, monkeypatch):
    client, buyers = guide.client, sell(guide, "rained", 1_000)

    def sell_or_cancel(n):
        if n < 2:
            return again(guide.cancel_event, "rained")
        # These sort first, so a worker that has passed them would not come back.
        for late in count():
            try:
                again(client.commit, *guide.sale_for("rained", buyers[n], f"-{n}-{late}", 5))
            except Aborted as abort:
                if abort.op == 0:
                    return

    with mishaps(client, monkeypatch):
        at_once(sell_or_cancel, 8)
    assert_refunded_once(client, "rained", buyers)


def test_a_cancelled_event_keeps_no_cards_money_while_sales_race_it(guide, monkeypatch):
    client, provider, buyers = guide.client, Provider(), 150
    stock(client, "off/A", buyers + 1)
    sold = sell(guide, "off", 100)

    def hold(n):
        return again(guide.hold_for_card, provider, "di-off", f"card-{n}", "off/A", 1, 8)

    def pay(n):
        return again(guide.pay_by_card, provider, "di-off", f"card-{n}")

    def go_on(n):
        if n % 40 == 20:
            again(guide.cancel_event, "off")
        elif n % 10 == 0:
            again(guide.settle_cards, provider)
        hold(n + 60)
        pay(n + 60)

    with mishaps(client, monkeypatch):
        paid = at_once(lambda n: hold(n) and n > 0 and pay(n), 60)
        at_once(go_on, buyers - 60)
    assert any(paid) and not pay(0) and hold(buyers) is None
    eventually("the lapses", lambda: not list(client.scan(seats.timers("di-off"))))
    at_once(lambda _: settle_all(guide, provider), 3)
    ends = {"refunded": "refunded", "lapsed": "void"}
    made = [it.value for it in client.scan(orders.scan("di-off"))]
    assert {it["state"] for it in made} == set(ends) and not provider.refused
    used = {payment: it for payment, it in provider.states.items() if it != "new"}
    assert used == {it["payment"]: ends[it["state"]] for it in made}
    assert_refunded_once(client, "off", sold)


def test_a_refund_goes_on_after_a_kill_and_after_its_money_has_run_out(guide):
    client, buyers = guide.client, sell(guide, "killed", 500)

    def die_after_a_page():
        transact = client.transact
        client.transact = lambda body: (transact(body), os.kill(os.getpid(), signal.SIGKILL))
        guide.cancel_event("killed")

    worker = multiprocessing.get_context("fork").Process(target=die_after_a_page)
    worker.start()
    worker.join()
    assert (worker.exitcode, client.read(payments.balance("killed"))) == (-signal.SIGKILL, 1_800)
    client.commit(payments.transfer("killed", "bank", 1_000, memo="payout"))
    with pytest.raises(Aborted, match="insufficient_funds"):
        guide.cancel_event("killed")
    client.commit(payments.transfer("bank", "killed", 1_000, memo="payout"))
    guide.cancel_event("killed")
    client.commit(orders.put(buyers[0], "payout", {"state": "refunded", "total": 1_000}))
    assert_refunded_once(client, "killed", buyers)


def outlast_versions(client):
    snapshot = client.read_all().snapshot

    def has_expired(read):
        client.commit(seats.add("time", "passes", 1), payments.transfer("bank", "bob", 1))
        try:
            client.read(read, snapshot=snapshot)
        except Rejected as refusal:
            return refusal.status == 410

    reads = seats.get("time", "passes"), payments.balance("bob")
    eventually("the snapshot's expiry in each store", lambda: all(map(has_expired, reads)))


def after_the_first(client, name, monkeypatch, act):
    call, calls = getattr(client, name), count()

    def and_then(*arguments):
        result = call(*arguments)
        if next(calls) == 0:
            act()
        return result

    monkeypatch.setattr(client, name, and_then)


def test_a_refund_outlasts_the_versions(forgetful, monkeypatch):
    client, buyers = forgetful.client, sell(forgetful, "slow", 300)
    after_the_first(client, "transact", monkeypatch, lambda: outlast_versions(client))
    forgetful.cancel_event("slow")
    assert_refunded_once(client, "slow", buyers)


def test_a_day_is_closed_as_of_midnight_however_late_and_often(forgetful, monkeypatch):
    client, accounts = forgetful.client, [f"day-{n}" for n in range(350)]
    client.commit(*map(payments.open, accounts))
    client.commit(*(payments.transfer("bank", it, n + 1) for n, it in enumerate(accounts)))
    balances = {it["account"]: it["balance"] for it in client.scan(payments.rows())}
    midnight = datetime.fromtimestamp(int(time.time()) + 2, timezone.utc)
    time.sleep(midnight.timestamp() + 1 - time.time())

    def trade(day):
        client.commit(*(payments.transfer(it, "bank", 1) for it in accounts[day:]))
        client.commit(*(payments.open(f"later-{day}-{n}") for n in range(200)))
        client.commit(payments.transfer("bank", f"later-{day}-0", 7))

    def go_on_trading():
        assert not client.read(orders.get("closed", "monday"))
        trade(1)
        outlast_versions(client)

    def closing(day):
        return {it.key: it.value for it in client.scan(orders.scan(f"closing/{day}"))}

    with pytest.raises(ValueError, match="time zone"):
        forgetful.close_day("monday", midnight.replace(tzinfo=None))
    trade(0)
    after_the_first(client, "commit", monkeypatch, go_on_trading)
    forgetful.close_day("monday", midnight)

    def die():
        raise Killed

    after_the_first(client, "commit", monkeypatch, die)
    with pytest.raises(Killed):
        forgetful.close_day("again", midnight)
    assert closing("again") and not client.read(orders.get("closed", "again"))
    at_once(lambda _: forgetful.close_day("again", midnight), 2)
    assert closing("monday") == closing("again") == {k: v for k, v in balances.items() if v}
    assert len({it.value["end"] for it in client.scan(orders.scan("closed"))}) == 1


def test_each_order_is_found_under_its_one_address_while_addresses_change(guide, monkeypatch):
    client, secret = guide.client, guide.secret
    emails = [f"{name}@example.com" for name in ("di", "ed", "flo")]

    def work(n):
        order, email = f"mailed-{n % 12:02}", emails[n // 12 % 3]
        sale = orders.put("di", order, {}, if_=ABSENT)
        with suppress(Aborted):
            again(client.commit, sale, *guide.index_order(secret, "di", order, emails[0]))
        again(guide.change_email, secret, "di", order, f" {email.upper()}")
        found = guide.find_orders(secret, email)
        assert {it.value["index"] for it in found} <= {guide.index_of(secret, email)}

    with mishaps(client, monkeypatch):
        at_once(work, 72)
    found = [it.key for email in emails for it in guide.find_orders(secret, email)]
    assert sorted(found) == [f"mailed-{n:02}" for n in range(12)]
    assert list(guide.find_orders(secret, "nobody@example.com")) == []


def test_every_seat_map_was_once_true_and_the_last_is_now(guide, monkeypatch):
    client, changes, pages = guide.client, guide.client.changes, count()
    maps, blocks = [], ["map/A", "map/B"]

    def unreliable(*arguments, **options):
        for page in changes(*arguments, **options):
            if failure := {3: Unavailable("staged"), 8: Rejected(410, "", None)}.get(next(pages)):
                raise failure
            yield page

    def watch():
        taken = set()
        for news in guide.seat_changes(blocks):
            assert all((seat in taken) != is_taken for seat, is_taken in news.items())
            maps.append(taken := taken ^ set(news))
            if ("map/A", "end") in taken:
                return

    def move(n):
        """A pair of seats moves on. Another block, and a timer that is yet to fire, are no news."""
        client.commit(
            *(seats.put(block, str(n), "sold") for block in [*blocks, "map/AA"]),
            seats.delete("map/A", str(n - 1)),
            seats.put("map/B", str(n - 1), "free/10"),
            seats.set_timer("map/A", str(n), seats.delete("map/A", str(n)), seconds=600),
        )

    monkeypatch.setattr(client, "changes", unreliable)
    move(0)
    watcher, moves = Thread(target=watch, daemon=True), count(1)
    watcher.start()
    eventually("many maps", lambda: move(next(moves)) or len(maps) > 20)
    client.commit(seats.put("map/A", "end", "sold"))
    watcher.join(PATIENCE)
    *earlier, final = maps
    places = [int(min(taken)[1]) for taken in earlier]
    assert earlier == [{(block, str(n)) for block in blocks} for n in places]
    assert places == sorted(set(places)) and next(pages) > 8
    last = str(next(moves) - 1)
    assert final == {("map/A", "end"), ("map/A", last), ("map/B", last)}


def test_a_seat_map_follows_blocks_of_any_names_and_tells_only_the_news(guide):
    client, blocks = guide.client, {"north", "south"}
    client.commit(*(seats.put("north", str(n), "sold") for n in range(300)))
    changes = guide.seat_changes(blocks)
    assert len(next(changes)) == 300
    client.commit(seats.put("south", "1", "sold"), seats.put("north", "1", "resold"))
    assert next(changes) == {("south", "1"): True}
    client.commit(seats.put("south", "2", "free/10"), seats.delete("north", "1"))
    assert next(changes) == {("north", "1"): False}


def test_a_customers_orders_are_read_a_page_at_a_time(guide, monkeypatch):
    client, names = guide.client, [f"{n:03}" for n in range(250)]
    index = partial(guide.index_order, guide.secret, "hal", email="hal@example.com")
    client.commit(*chain(*([orders.put("hal", it, {}), *index(it)] for it in names)))
    read_all, calls = client.read_all, count()
    monkeypatch.setattr(client, "read_all", lambda *a, **k: (next(calls), read_all(*a, **k))[1])
    assert [it.key for it in guide.find_orders(guide.secret, "hal@example.com")] == names
    assert next(calls) < 10


def test_nothing_that_is_left_of_an_erased_customer_can_be_read(guide, tmp_path):
    client, vault, id = guide.client, tmp_path / "keys.db", new_id()
    address = "gus.erased@example.com"

    def save(customer, id=None):
        stored = guide.encrypt(vault, customer, "email", address)
        return client.commit(orders.put(customer, "profile", {"email": stored}), id=id)

    def read(customer, field="email"):
        stored = client.read(orders.get(customer, "profile")).value["email"]
        return guide.decrypt(vault, customer, field, stored)

    # The first writers race to make the key, and are resends of one id.
    assert len(set(at_once(lambda _: save("c-1", id), 8))) == 1
    save("c-2")
    assert read("c-1") == address
    with pytest.raises(InvalidTag):
        read("c-1", "name")
    [key] = guide.in_vault(vault, "select key from keys where customer = 'c-1'")
    assert key in vault.read_bytes()

    def save_or_erase(n):
        with suppress(LookupError):
            guide.erase(vault, "c-1") if n % 4 == 1 else save("c-1")

    at_once(save_or_erase, 8)
    for late in (read, save):
        with pytest.raises(LookupError, match="erased"):
            late("c-1")
    assert read("c-2") == address
    assert not any(key in it.read_bytes() for it in tmp_path.iterdir())
    assert "example" not in str(client.read(orders.get("c-1", "profile")))
