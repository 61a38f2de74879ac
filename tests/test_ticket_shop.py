"""The example shop. Its `main` is run from the Python client's README."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

import pytest

from harness import eventually, payments, seats
from ledgerline import Aborted, OutcomeUnknown, new_id
from ticket_shop import CURRENCY, FREE, Refused, Shop

BUYERS = [f"buyer-{number}" for number in range(12)]


@pytest.fixture
def shop(client):
    client.commit(
        payments.open("bank", currency=CURRENCY, overdraft=True),
        payments.open("tourist", currency="EUR", overdraft=True),
        *(payments.open(buyer, currency=CURRENCY) for buyer in ["pauper", *BUYERS]),
        *(payments.transfer("bank", buyer, 100) for buyer in BUYERS),
    )
    shop = Shop(client, "gala", price=10)
    shop.open()
    return shop


def race(attempt, entrants):
    """The results of those who were not refused."""
    with ThreadPoolExecutor(len(entrants)) as pool:
        ends = [pool.submit(attempt, entrant) for entrant in entrants]
    return [end.result() for end in ends if not isinstance(end.exception(), Refused)]


def await_lapse(client, cart):
    eventually("the cart to lapse", lambda: not client.read(seats.timer(cart.buyer, cart.order)))


def test_a_cart_keeps_others_out_until_it_lapses_and_then_leaves_nothing(shop, client):
    hers = shop.fill_cart(BUYERS[0], "A", ["1", "2"], seconds=600)
    with pytest.raises(Refused, match="A2 is taken"):
        shop.fill_cart(BUYERS[1], "A", ["3", "2"], seconds=600)
    for buyer, excuse in [("pauper", "not enough money"), ("tourist", "not in GBP")]:
        with pytest.raises(Refused, match=excuse):
            shop.fill_cart(buyer, "A", ["3"], seconds=600)
    assert [seat.value for seat in client.scan(seats.scan("gala/A"))] == [hers.order] * 2

    strict = Shop(client, "gala", price=10, most_each=2)
    await_lapse(client, lapsed := strict.fill_cart(BUYERS[1], "B", ["1", "2"], seconds=0))
    assert client.read(payments.balance(BUYERS[1])) == 100
    strict.fill_cart(BUYERS[1], "B", ["2", "3"], seconds=600)
    with pytest.raises(Refused, match="more tickets"):
        strict.fill_cart(BUYERS[1], "B", ["1"], seconds=600)
    with pytest.raises(Refused, match="has lapsed"):
        shop.pay(lapsed)
    assert client.read(payments.balance("gala")) == 0


@pytest.mark.parametrize("seconds", [1, 600])
def test_a_cart_that_has_lost_a_seat_cannot_be_paid_for_and_can_be_emptied(shop, client, seconds):
    ada, bob = BUYERS[:2]
    hers = shop.fill_cart(ada, "A", ["1", "2"], seconds=seconds)
    client.commit(seats.delete(hers.block, "2"))

    def is_pending():
        timer = client.read(seats.timer(ada, hers.order))
        return timer and not timer.failure

    eventually("the timer's end", lambda: seconds == 600 or not is_pending())
    shop.pay(his := shop.fill_cart(bob, "A", ["2"], seconds=600))
    with pytest.raises(Refused, match="has lapsed"):
        shop.pay(hers)
    for cart in (hers, hers, his):
        shop.empty_cart(cart)
    assert [(it.key, it.value) for it in client.scan(seats.scan(hers.block))] == [("2", his.order)]
    balances = client.read_all(*map(payments.balance, [ada, bob, "gala", shop.reserve]))
    assert balances == [100, 90, 10, 0]


def test_racing_buyers_and_racing_refunds_each_have_one_winner(shop, client):
    def buy(buyer):
        cart = shop.fill_cart(buyer, "A", ["1", "2"], seconds=600)
        shop.pay(cart)
        return buyer, cart.order

    [(buyer, order)] = race(buy, BUYERS)
    assert client.read_all(payments.balance("gala"), payments.balance(buyer)) == [20, 80]
    client.commit(payments.transfer("bank", "gala", 1000))
    assert race(lambda _: shop.refund(buyer, order), range(8)) == [20]
    assert client.read(payments.balance(buyer)) == 100
    assert client.read(seats.scan("gala/A")).items == []


def test_a_payment_that_races_the_timer_buys_all_or_nothing(shop, client):
    def buy(buyer):
        cart = shop.fill_cart(buyer, "A", [buyer], seconds=0)
        time.sleep(0.04 * BUYERS.index(buyer))
        shop.pay(cart)
        return buyer

    winners = race(buy, BUYERS)
    assert [seat.key for seat in client.scan(seats.scan("gala/A"))] == sorted(winners)
    wanted = [10 * len(winners), 0, *(90 if buyer in winners else 100 for buyer in BUYERS)]
    assert client.read_all(*map(payments.balance, ["gala", shop.reserve, *BUYERS])) == wanted


def test_a_buyer_who_pays_again_pays_once_and_is_never_told_that_it_failed(shop, client):
    buyer = BUYERS[0]
    cart = shop.fill_cart(buyer, "A", [str(number) for number in range(10)], seconds=600)
    assert len(race(lambda _: shop.pay(cart), range(8))) == 8
    shop.pay(cart)
    assert client.read_all(payments.balance("gala"), payments.balance(buyer)) == [100, 0]
    with pytest.raises(Refused, match="has lapsed"):
        shop.pay(replace(cart, buyer=BUYERS[1]))

    shop.refund(buyer, cart.order)
    with pytest.raises(Refused, match="already been refunded"):
        shop.refund(buyer, cart.order)
    with pytest.raises(Refused, match="was paid and has been refunded"):
        shop.pay(cart)


class Delayed:
    """A client whose commits stay in the network until they are told to arrive."""

    def __init__(self, client):
        self.read, self._client, self._commits = client.read, client, []

    def commit(self, *ops, id=None):
        self._commits.append((ops, id or new_id()))
        raise OutcomeUnknown(self._commits[-1][1], "no answer came")

    def arrive(self):
        for ops, id in self._commits:
            with suppress(Aborted):
                self._client.commit(*ops, id=id)


def test_a_buyer_who_is_refused_is_not_charged_by_an_earlier_try(shop, client):
    # Another cart's money is in the reserve, so only the timer can stop the payment.
    shop.fill_cart(BUYERS[1], "A", ["2"], seconds=600)
    cart, network = shop.fill_cart(BUYERS[0], "A", ["1"], seconds=0), Delayed(client)
    with pytest.raises(OutcomeUnknown):
        Shop(network, "gala", price=10).pay(cart)
    await_lapse(client, cart)
    assert race(lambda _: shop.pay(cart), range(4)) == []
    network.arrive()
    assert client.read_all(payments.balance(BUYERS[0]), payments.balance("gala")) == [100, 0]


def test_one_events_shop_neither_sells_nor_refunds_anothers_seats(shop, client):
    (jazz := Shop(client, "jazz", price=1)).open()
    client.commit(payments.transfer("bank", "jazz", 100))
    cart = shop.fill_cart(BUYERS[0], "A", ["1"], seconds=600)
    with pytest.raises(Refused, match="another event"):
        jazz.pay(cart)
    shop.pay(cart)
    with pytest.raises(Refused, match="no such order"):
        jazz.refund(BUYERS[0], cart.order)
    assert client.read_all(payments.balance("jazz"), payments.balance("gala")) == [100, 10]


@pytest.fixture
def planned(shop, client):
    rows = [f"{row}{place}" for row in "PQ" for place in range(1, 6)]
    (planned := Shop(client, "gala", price=10, plan={"A": rows})).open()
    return planned


def owners(client):
    return {it.key: it.value for it in client.scan(seats.scan("gala/A")) if it.value != FREE}


@pytest.mark.parametrize("now", ["broken", "another order", None])
def test_an_order_is_refunded_though_staff_have_taken_one_of_its_seats(planned, client, now):
    planned.pay(cart := planned.fill_cart_with_best(BUYERS[0], "A", 2, seconds=600))
    client.commit(seats.put(cart.block, "P1", now) if now else seats.delete(cart.block, "P1"))
    assert planned.refund(cart.buyer, cart.order) == 20
    assert owners(client) == ({"P1": now} if now else {})
    assert client.read(payments.balance(cart.buyer)) == 100


def test_racers_for_the_best_seats_get_different_ones_and_refunds_sell_again(planned, client):
    def buy(buyer):
        planned.pay(cart := planned.fill_cart_with_best(buyer, "A", 2, seconds=600))
        return cart

    carts = race(buy, BUYERS)
    planned.open()
    assert len(carts) == 4
    assert owners(client) == {seat: cart.order for cart in carts for seat in cart.numbers}
    assert client.read_all(payments.balance("gala"), payments.balance(planned.reserve)) == [80, 0]
    for count, excuse in [(2, "not that many"), (0, "ask for 1"), (33, "ask for 1")]:
        with pytest.raises(Refused, match=excuse):
            planned.fill_cart_with_best(BUYERS[0], "A", count, seconds=600)
    planned.refund(carts[0].buyer, carts[0].order)
    assert buy(BUYERS[0]).numbers[0][0] == carts[0].numbers[0][0]


def test_the_best_seats_go_back_on_sale_however_their_cart_ends(planned, client):
    ada, bob = BUYERS[:2]
    with pytest.raises(Refused, match="not enough money"):
        planned.fill_cart_with_best("pauper", "A", 5, seconds=600)
    await_lapse(client, lapsed := planned.fill_cart_with_best(ada, "A", 5, seconds=0))
    await_lapse(client, planned.fill_cart(ada, "A", ["Q3"], seconds=0))
    assert owners(client) == {}
    his = [planned.fill_cart_with_best(bob, "A", 5, seconds=600) for _ in range(2)]
    with pytest.raises(Refused, match="has lapsed"):
        planned.pay(lapsed)
    with pytest.raises(Refused, match="is taken"):
        planned.fill_cart(ada, "A", ["Q3"], seconds=600)
    for cart in his:
        planned.empty_cart(cart)
    assert [it.value for it in client.scan(seats.scan("gala/A"))] == [FREE] * 10
    assert client.read_all(*map(payments.balance, [ada, bob, planned.reserve])) == [100, 100, 0]


def test_a_payment_for_the_best_seats_that_races_the_timer_buys_all_or_nothing(planned, client):
    def buy(buyer):
        cart = planned.fill_cart_with_best(buyer, "A", 1, seconds=0.1)
        time.sleep(0.04 * BUYERS.index(buyer))
        planned.pay(cart)
        return cart

    carts = race(buy, BUYERS)
    assert owners(client) == {cart.numbers[0]: cart.order for cart in carts}
    balances = client.read_all(payments.balance("gala"), payments.balance(planned.reserve))
    assert balances == [10 * len(carts), 0]
