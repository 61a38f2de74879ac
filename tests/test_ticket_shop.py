"""The example shop. Its `main` is run from the Python client's README."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from harness import payments, seats
from ledgerline import Aborted, OutcomeUnknown, Unavailable, new_id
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


def test_a_buyer_who_checks_out_again_pays_once_and_is_never_told_that_it_failed(shop, client):
    # The seats cost all that she has, so a second payment would be refused too.
    hold, buyer = shop.hold("A", [str(number) for number in range(10)], seconds=600), BUYERS[0]
    assert len(race(lambda _: shop.checkout(hold, buyer), range(8))) == 8
    shop.checkout(hold, buyer)
    assert client.read_all(payments.balance("gala"), payments.balance(buyer)) == [100, 0]
    with pytest.raises(Refused, match="no longer on hold"):
        shop.checkout(hold, BUYERS[1])

    shop.refund(buyer, hold.order)
    with pytest.raises(Refused, match="already been refunded"):
        shop.refund(buyer, hold.order)
    with pytest.raises(Refused, match="was paid and has been refunded"):
        shop.checkout(hold, buyer)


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


def test_a_buyer_who_is_refused_is_not_charged_by_an_earlier_try_but_may_try_again(shop, client):
    hold, network = shop.hold("A", ["1"], seconds=600), Delayed(client)
    with pytest.raises(OutcomeUnknown):
        Shop(network, "gala", price=10).checkout(hold, "pauper")
    assert race(lambda _: shop.checkout(hold, "pauper"), range(4)) == []
    client.commit(payments.transfer("bank", "pauper", 10))
    network.arrive()
    assert client.read(payments.balance("pauper")) == 10

    shop.checkout(hold, "pauper")
    assert client.read_all(payments.balance("pauper"), payments.balance("gala")) == [0, 10]


def test_one_events_shop_neither_sells_nor_refunds_anothers_seats(shop, client):
    client.commit(payments.open("jazz"), payments.transfer("bank", "jazz", 100))
    hold, jazz = shop.hold("A", ["1"], seconds=600), Shop(client, "jazz", price=1)
    with pytest.raises(Refused, match="another event"):
        jazz.checkout(hold, BUYERS[0])
    shop.checkout(hold, BUYERS[0])
    with pytest.raises(Refused, match="no such order"):
        jazz.refund(BUYERS[0], hold.order)
    assert client.read_all(payments.balance("jazz"), payments.balance("gala")) == [100, 10]


def test_the_shop_gives_out_no_id_whose_commit_could_be_taken_for_a_sale(shop, client):
    class LosesAnswersToCommits:
        read = client.read

        def commit(self, *ops):
            raise OutcomeUnknown(client.commit(*ops).id, "no answer came")

    hold = shop.hold("A", ["1"], seconds=600)
    with pytest.raises(Unavailable):
        Shop(LosesAnswersToCommits(), "gala", price=10).checkout(hold, "pauper")
