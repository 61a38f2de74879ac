"""The example shop. Its `main` is run from the Python client's README."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import payments, seats
from ticket_shop import Refused, Shop

BUYERS = [f"buyer-{number}" for number in range(12)]


@pytest.fixture
def shop(client):
    client.commit(
        payments.open("bank", overdraft=True),
        *map(payments.open, ["gala", "pauper", *BUYERS]),
        *(payments.transfer("bank", buyer, 100) for buyer in BUYERS),
    )
    return Shop(client, "gala", price=10)


def race(attempt, entrants):
    """The results of those who were not refused."""
    with ThreadPoolExecutor(len(entrants)) as pool:
        ends = [pool.submit(attempt, entrant) for entrant in entrants]
    return [end.result() for end in ends if not isinstance(end.exception(), Refused)]


def test_a_hold_keeps_others_out_until_it_expires(shop, client):
    hers = shop.hold("A", ["1", "2"], seconds=600)
    with pytest.raises(Refused, match="A2 is taken"):
        shop.hold("A", ["3", "2"], seconds=600)
    with pytest.raises(Refused, match="not enough money"):
        shop.checkout(hers, "pauper")
    assert [seat.value for seat in client.scan(seats.scan("gala/A"))] == [hers.mark] * 2

    expired = shop.hold("B", ["1", "2"], seconds=0)
    shop.hold("B", ["2"], seconds=600)
    with pytest.raises(Refused, match="no longer on hold"):
        shop.checkout(expired, BUYERS[0])
    assert client.read(payments.balance("gala")) == 0


def test_racing_buyers_and_racing_refunds_each_have_one_winner(shop, client):
    def buy(buyer):
        # A hold that expires at once gives no protection, which leaves it all to the checkout.
        hold = shop.hold("A", ["1", "2"], seconds=0)
        shop.checkout(hold, buyer)
        return buyer, hold.order

    [(buyer, order)] = race(buy, BUYERS)
    assert client.read_all(payments.balance("gala"), payments.balance(buyer)) == [20, 80]
    client.commit(payments.transfer("bank", "gala", 1000))
    assert race(lambda _: shop.refund(buyer, order), range(8)) == [20]
    assert client.read(payments.balance(buyer)) == 100
    assert client.read(seats.scan("gala/A")).items == []
