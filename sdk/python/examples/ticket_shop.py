"""A ticket shop: fill a cart, pay for it or let it lapse, get a refund.

    source dev-cluster/env
    python sdk/python/examples/ticket_shop.py

A cart takes its seats, its share of the buyer's limit and its money in one transaction, which also
sets a timer to give them all back. Paying cancels that timer, so a cart is either bought or undone.
Paying checks the seats too: if staff release one, the timer fails, and can still be cancelled.

Buyers name their seats, or ask for the best together. For that the shop needs a seat plan, and
stores every seat as "free". Without a plan, a free seat is simply absent.
"""

import secrets
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from ledgerline import ABSENT, Aborted, Client, Documents, Equals, Kv, Ledger, Op, Transaction

seats, payments, orders = Kv("seats"), Ledger("payments"), Documents("orders")

CURRENCY = "GBP"
FREE = "free"
MOST_TOGETHER = 32
EXCUSES = {
    "none_left": "there are not that many seats together",
    "out_of_bounds": "that is more tickets than one buyer may have",
    "insufficient_funds": "there is not enough money",
    "unknown_account": "there is no such account",
    "wrong_currency": f"the account is not in {CURRENCY}",
}


class Refused(Exception):
    """Something to tell the buyer. This call has moved no seat and no money."""


@dataclass(frozen=True)
class Cart:
    order: str
    event: str
    buyer: str
    block: str
    numbers: Sequence[str]
    total: int


class Shop:
    """Sells one event's seats. Any method may raise `OutcomeUnknown`: see docs/guide.md.

    `plan` has each block's seats. The best sort first. Neighbours have consecutive numbers of as
    many digits, so write "09" beside "10".
    """

    def __init__(
        self,
        client: Client,
        event: str,
        price: int,
        most_each: int = 10,
        plan: Mapping[str, Sequence[str]] | None = None,
    ) -> None:
        self.client, self.event, self.price, self.most_each = client, event, price, most_each
        self.plan = plan or {}
        # The account with the money of open carts, and the partition that counts buyers' tickets.
        self.reserve, self.tickets = f"carts of {event}", f"tickets of {event}"

    def open(self) -> None:
        """It is safe to call again, even during the sale: only missing seats are stored."""
        accounts = self.event, self.reserve
        self.client.commit(
            *(payments.open(it, currency=CURRENCY, exist_ok=True) for it in accounts)
        )
        for block, numbers in self.plan.items():
            for first in range(0, len(numbers), 1_000):
                self._store_seats(f"{self.event}/{block}", numbers[first : first + 1_000])

    def fill_cart(self, buyer: str, block: str, numbers: Sequence[str], seconds: float) -> Cart:
        """Takes all of the seats or none. If the outcome is unknown, the cart undoes itself."""
        order, total = secrets.token_hex(8), self.price * len(numbers)
        cart = Cart(order, self.event, buyer, f"{self.event}/{block}", tuple(numbers), total)
        is_free = Equals(FREE) if self.plan else ABSENT
        releases = [self._release(cart.block, number, order) for number in numbers]
        try:
            self.client.commit(
                *(seats.put(cart.block, number, order, if_=is_free) for number in numbers),
                *self._reserve(buyer, order, len(numbers), seconds, releases),
            )
        except Aborted as abort:
            if abort.op is not None and abort.op < len(numbers):
                raise Refused(f"seat {block}{numbers[abort.op]} is taken") from abort
            raise Refused(EXCUSES.get(abort.reason, "the shop is busy: try again")) from abort
        return cart

    def fill_cart_with_best(self, buyer: str, block: str, count: int, seconds: float) -> Cart:
        """As `fill_cart`, with the best adjacent seats that nobody else is taking."""
        if not 1 <= count <= MOST_TOGETHER:
            raise Refused(f"ask for 1 to {MOST_TOGETHER} seats together")
        order, block = secrets.token_hex(8), f"{self.event}/{block}"
        rest = self._reserve(buyer, order, count, seconds, releases=[])
        # The timer is the last operation. The claim adds its seats' releases to it.
        claim = seats.claim(block, count, from_=FREE, value=order, release_in=len(rest))
        try:
            numbers = self.client.commit(claim, *rest).claimed
        except Aborted as abort:
            raise Refused(EXCUSES.get(abort.reason, "the shop is busy: try again")) from abort
        return Cart(order, self.event, buyer, block, numbers, self.price * count)

    def pay(self, cart: Cart) -> None:
        """It is safe to call again, after a double click or a crash.

        Only a return or `Refused` says whether the buyer has paid. After any other exception say
        "pending", and call it again.
        """
        if cart.event != self.event:
            raise Refused("the seats are for another event")
        order = {
            "event": cart.event,
            "block": cart.block,
            "seats": cart.numbers,
            "total": cart.total,
        }
        try:
            self.client.commit(
                seats.cancel_timer(cart.buyer, cart.order),
                *(seats.check(cart.block, it, if_=Equals(cart.order)) for it in cart.numbers),
                payments.transfer(self.reserve, self.event, cart.total, memo=cart.order),
                orders.put(cart.buyer, cart.order, order | {"state": "paid"}),
            )
        except Aborted as abort:
            if abort.transient:
                raise
            # The cart has ended or lost a seat, for good, so the order says how.
            earlier = self.client.read(orders.get(cart.buyer, cart.order))
            if earlier is None:
                raise Refused("the cart has lapsed") from abort
            if earlier.value["state"] != "paid":
                raise Refused("this order was paid and has been refunded") from abort

    def empty_cart(self, cart: Cart) -> None:
        """Gives back the money and the seats of an unpaid cart, even one whose timer has failed."""

        def undo(txn: Transaction) -> None:
            if txn.read(seats.timer(cart.buyer, cart.order)) is None:
                return
            txn.write(
                seats.cancel_timer(cart.buyer, cart.order),
                *self._release_held(txn, cart.block, cart.numbers, cart.order),
                seats.add(self.tickets, cart.buyer, -len(cart.numbers)),
                payments.transfer(self.reserve, cart.buyer, cart.total, memo=f"left {cart.order}"),
            )

        if cart.event != self.event:
            raise Refused("the seats are for another event")
        self.client.transact(undo)

    def refund(self, buyer: str, order_id: str) -> int:
        """Frees the seats and pays back. Of two refunds at once, one finds the order changed."""

        def undo(txn: Transaction) -> int:
            found = txn.read(orders.get(buyer, order_id))
            if found is None or found.value["event"] != self.event:
                raise Refused("there is no such order")
            if found.value["state"] != "paid":
                raise Refused("this order has already been refunded")
            order = found.value
            txn.write(
                *self._release_held(txn, order["block"], order["seats"], order_id),
                seats.add(self.tickets, buyer, -len(order["seats"])),
                payments.transfer(self.event, buyer, order["total"], memo=f"refund {order_id}"),
                orders.patch(buyer, order_id, {"state": "refunded"}),
            )
            return int(order["total"])

        return self.client.transact(undo)

    def _store_seats(self, block: str, numbers: Sequence[str]) -> None:
        def store(txn: Transaction) -> None:
            found = txn.read_all(*(seats.get(block, number) for number in numbers))
            missing = [number for number, seat in zip(numbers, found, strict=True) if not seat]
            txn.write(*(seats.put(block, number, FREE) for number in missing))

        self.client.transact(store)

    def _reserve(
        self, buyer: str, order: str, count: int, seconds: float, releases: Sequence[Op]
    ) -> list[Op]:
        """All that a cart does besides taking its seats."""
        total = self.price * count
        undo = [
            *releases,
            seats.add(self.tickets, buyer, -count),
            payments.transfer(self.reserve, buyer, total, memo=f"lapsed {order}"),
        ]
        return [
            seats.add(self.tickets, buyer, count, max=self.most_each),
            payments.transfer(buyer, self.reserve, total, memo=order),
            seats.set_timer(buyer, order, *undo, seconds=seconds),
        ]

    def _release_held(
        self, txn: Transaction, block: str, numbers: Sequence[str], order: str
    ) -> list[Op]:
        """Leaves alone a seat that staff have withdrawn, or that has been sold again since."""
        found = txn.read_all(*(seats.get(block, number) for number in numbers))
        return [self._release(block, it.key, order) for it in found if it and it.value == order]

    def _release(self, block: str, number: str, order: str) -> Op:
        if self.plan:
            return seats.put(block, number, FREE, if_=Equals(order))
        return seats.delete(block, number, if_=Equals(order))


def main() -> None:
    # Fresh names, so that this can run again on the same cluster.
    run = secrets.token_hex(3)
    bank, event, ada, bob = (f"{name}-{run}" for name in ("bank", "gala", "ada", "bob"))
    with Client() as client:
        client.commit(
            payments.open(bank, currency=CURRENCY, overdraft=True),
            *(payments.open(buyer, currency=CURRENCY) for buyer in (ada, bob)),
            *(payments.transfer(bank, buyer, 10_000) for buyer in (ada, bob)),
        )
        shop = Shop(client, event, price=4_500, plan={"A": ["11", "12", "13"]})
        shop.open()

        hers = shop.fill_cart_with_best(ada, "A", 2, seconds=3)
        print(
            "Ada asks for the best two, and has A{} and A{} for three seconds.".format(
                *hers.numbers
            )
        )
        try:
            shop.fill_cart(bob, "A", ["12", "13"], seconds=600)
        except Refused as refusal:
            print(f"Bob wants A12 and A13, but {refusal}.")
        while client.read(seats.timer(ada, hers.order)):
            time.sleep(0.1)
        his = shop.fill_cart(bob, "A", ["12", "13"], seconds=600)
        shop.pay(his)
        print(f"Ada's time ran out. Bob buys, and has {client.read(payments.balance(bob))} left.")
        try:
            shop.pay(hers)
        except Refused as refusal:
            print(f"Ada has all of her {client.read(payments.balance(ada))}: {refusal}.")
        print(f"Bob is refunded {shop.refund(bob, his.order)}.")
        print("His account:", [entry.amount for entry in client.scan(payments.entries(bob))])


if __name__ == "__main__":
    main()
