"""The guide's recipes as one application, with awkward names, repeats, refusals and crashes."""

from contextlib import suppress
from itertools import product

import pytest

from harness import eventually, orders, payments, seats
from ledgerline import Aborted, new_id
from test_recipes import Provider, again, at_once, mishaps, run_the_guide, stock
from ticket_shop import CURRENCY, Shop

# Joined by a slash or a comma, some pairs of these would be the same text.
BUYERS = ["ada", "ada/1", 'ada", "1', "Zoë\\"]
ORDERS = ["1", "1/1", "free/10", "1/seats"]


@pytest.fixture
def guide(tmp_path):
    yield from run_the_guide(tmp_path / "dev-cluster")


class Choosy(Provider):
    """It never captures the cards that are `closed`."""

    closed = ()

    def capture(self, payment):
        if payment in self.closed:
            raise PermissionError(payment)
        super().capture(payment)


def settle(guide, provider):
    def is_done():
        with suppress(PermissionError):
            again(guide.settle_cards, provider)
        queued = guide.client.scan(seats.scan("to-settle"))
        return {it.key.split("/")[0] for it in queued} <= set(provider.closed)

    eventually("the cards", is_done)


def test_every_way_to_pay_is_refunded_once_whatever_the_names(guide, monkeypatch):
    client, provider = guide.client, Choosy()
    client.commit(*(payments.open(it, overdraft=True) for it in BUYERS))
    stock(client, "jazz/B", 8)
    stock(client, "jazz/C", 32)
    sales = [(buyer, order) for buyer, order in product(BUYERS, ORDERS)]

    def buy(n):
        """Each clicks twice."""
        buyer, order = sales[n // 2]
        if n // 2 % 3 == 0:
            again(guide.hold_for_card, provider, buyer, order, "jazz/C", 2)
            assert again(guide.pay_by_card, provider, buyer, order)
        else:
            named = guide.checkout(buyer, order, [f"seat {n // 2}"])
            plain = guide.sale_for("jazz", buyer, order, 7)
            again(guide.try_to, *(named if n // 2 % 3 == 1 else plain))
        again(client.commit, *guide.index_order(guide.secret, buyer, order, "all@example.com"))

    def hold_and_pay(n):
        again(guide.hold, f"held/{n}", 2, new_id())
        assert again(guide.pay, f"held/{n}") and again(guide.pay, f"held/{n}")

    # What the guide's own examples leave with the event is a tip, and the sales that are listed.
    listed = [it.value for it in client.scan(orders.scan("bob")) if it.value["state"] == "paid"]
    kept = client.read(payments.balance("jazz")) - sum(it["total"] for it in listed)
    with mishaps(client, monkeypatch):
        at_once(buy, 2 * len(sales))
    at_once(hold_and_pay, 3)
    assert len(list(guide.find_orders(guide.secret, "all@example.com"))) == len(sales)
    made = [client.read(orders.get(*it)).value for it in sales]
    cards = sorted(it["payment"] for it in made if "payment" in it)
    provider.closed = cards[:2]

    at_once(lambda _: guide.cancel_event("jazz"), 2)
    at_once(lambda _: settle(guide, provider), 2)
    assert client.read_all(*map(payments.balance, ["jazz", *BUYERS])) == [kept, 0, 0, 0, 0]
    ends = ["authorized"] * 2 + ["refunded"] * (len(cards) - 2)
    assert [provider.states[it] for it in cards] == ends and not provider.refused
    assert not guide.pay("order-6")
    with pytest.raises(Aborted, match="condition_failed"):
        client.commit(*guide.checkout("ada", "late", ["99"]))


def test_a_freed_seat_is_paid_for_once_by_buyers_whose_orders_share_a_name(guide):
    client, provider = guide.client, Provider()
    for buyer, seconds in [("ada", 2), ("cy", 600)]:
        stock(client, "gala/A", 1)
        assert guide.hold_for_card(provider, buyer, "order-1", "gala/A", 1, seconds)
    assert not again(guide.pay_by_card, provider, "ada", "order-1")
    assert again(guide.pay_by_card, provider, "cy", "order-1")
    eventually("ada's timer", lambda: client.read(seats.timer("ada", "order-1/seats")).failure)
    assert client.read(seats.get("gala/A", "A-000")).value == guide.full_name("cy", "order-1")


@pytest.mark.parametrize("block", ["AC/DC/A", "gala"])
def test_a_block_whose_event_is_unclear_is_refused_before_any_payment(guide, block):
    stock(guide.client, block, 1)
    with pytest.raises(ValueError, match="one slash"):
        guide.hold_for_card(provider := Provider(), "ada", "1", block, 1)
    assert not provider.states


def test_more_than_a_page_of_refused_cards_hold_up_no_other(guide):
    provider = Choosy()
    *provider.closed, good = cards = sorted(provider.create(10) for _ in range(150))
    provider.states = dict.fromkeys(cards, "authorized")
    guide.client.commit(*(guide.to_settle(*it) for it in product(cards, ["capture", "refund"])))
    settle(guide, provider)
    assert provider.states[good] == "refunded" and not provider.refused
    with pytest.raises(PermissionError):
        guide.settle_cards(provider)


def test_an_order_without_a_total_is_named_and_holds_up_no_refund(guide):
    client = guide.client
    client.commit(payments.open("gala"), *guide.sale_for("gala", "bob", "b", 5))
    client.commit(*guide.listing("gala", "bob", "a"), orders.put("bob", "a", {"state": "paid"}))
    with pytest.raises(LookupError, match="'bob', 'a'"):
        guide.cancel_event("gala")
    assert client.read(payments.balance("gala")) == 0
    assert client.read(orders.get("bob", "a")).value == {"state": "paid"}


def test_a_paid_order_is_paid_whatever_its_repeat_is_refused_for(guide, monkeypatch):
    def refuse(*_):
        raise Aborted(None, "insufficient_funds", 3)

    monkeypatch.setattr(guide.client, "commit", refuse)
    assert guide.pay("order-5")
    with pytest.raises(Aborted, match="insufficient_funds"):
        guide.pay("order-6")


def test_a_refund_leaves_a_seat_that_has_gone_to_another_buyers_order_1(guide):
    client = guide.client
    client.commit(orders.delete("bob", "order-1"), payments.open("ada", overdraft=True))
    client.commit(*guide.checkout("bob", "order-1", ["30", "31"]))
    client.commit(seats.delete("jazz/A", "30"))
    client.commit(*guide.checkout("ada", "order-1", ["30"]))
    assert client.transact(guide.refund) == 4_000
    hers, freed = client.read_all(seats.get("jazz/A", "30"), seats.get("jazz/A", "31"))
    assert (hers.value, freed) == (guide.full_name("ada", "order-1"), None)


def test_the_seat_map_shows_the_shop(guide):
    guide.client.commit(payments.open("ada", currency=CURRENCY, overdraft=True))
    (shop := Shop(guide.client, "gala", price=10, plan={"A": ["11", "12"]})).open()
    shop.pay(cart := shop.fill_cart("ada", "A", ["12"], seconds=600))
    changes = guide.seat_changes({"gala/A"})
    assert next(changes) == {("gala/A", "12"): True}
    shop.refund("ada", cart.order)
    assert next(changes) == {("gala/A", "12"): False}
