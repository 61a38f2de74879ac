"""A ticket shop: fill a cart, pay for it or let it lapse, get a refund.

    source dev-cluster/env
    python sdk/python/examples/ticket_shop.py

A cart takes its seats, its share of the buyer's limit and its money in one transaction, which also
sets a timer to give them all back. Paying cancels that timer, so a cart is either bought or undone.
Paying checks the seats too: if staff release one, the timer fails, and can still be cancelled.
"""

import secrets
import time
from collections.abc import Sequence
from dataclasses import dataclass

from ledgerline import ABSENT, Aborted, Client, Documents, Equals, Kv, Ledger, Transaction

seats, payments, orders = Kv("seats"), Ledger("payments"), Documents("orders")

CURRENCY = "GBP"
EXCUSES = {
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
    """Sells one event's seats. Any method may raise `OutcomeUnknown`: see docs/guide.md."""

    def __init__(self, client: Client, event: str, price: int, most_each: int = 10) -> None:
        self.client, self.event, self.price, self.most_each = client, event, price, most_each
        # The account with the money of open carts, and the partition that counts buyers' tickets.
        self.reserve, self.tickets = f"carts of {event}", f"tickets of {event}"

    def open(self) -> None:
        accounts = self.event, self.reserve
        self.client.commit(
            *(payments.open(it, currency=CURRENCY, exist_ok=True) for it in accounts)
        )

    def fill_cart(self, buyer: str, block: str, numbers: Sequence[str], seconds: float) -> Cart:
        """Takes all of the seats or none. If the outcome is unknown, the cart undoes itself."""
        order, total = secrets.token_hex(8), self.price * len(numbers)
        cart = Cart(order, self.event, buyer, f"{self.event}/{block}", tuple(numbers), total)
        undo = [
            *(seats.delete(cart.block, number, if_=Equals(order)) for number in numbers),
            seats.add(self.tickets, buyer, -len(numbers)),
            payments.transfer(self.reserve, buyer, total, memo=f"lapsed {order}"),
        ]
        try:
            self.client.commit(
                *(seats.put(cart.block, number, order, if_=ABSENT) for number in numbers),
                seats.add(self.tickets, buyer, len(numbers), max=self.most_each),
                payments.transfer(buyer, self.reserve, total, memo=order),
                seats.set_timer(buyer, order, *undo, seconds=seconds),
            )
        except Aborted as abort:
            if abort.op is not None and abort.op < len(numbers):
                raise Refused(f"seat {block}{numbers[abort.op]} is taken") from abort
            raise Refused(EXCUSES.get(abort.reason, "the shop is busy: try again")) from abort
        return cart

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
            found = txn.read_all(*(seats.get(cart.block, number) for number in cart.numbers))
            held = [seat for seat in found if seat and seat.value == cart.order]
            txn.write(
                seats.cancel_timer(cart.buyer, cart.order),
                *(seats.delete(cart.block, seat.key) for seat in held),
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
            order, ours = found.value, Equals(order_id)
            txn.write(
                *(seats.delete(order["block"], number, if_=ours) for number in order["seats"]),
                seats.add(self.tickets, buyer, -len(order["seats"])),
                payments.transfer(self.event, buyer, order["total"], memo=f"refund {order_id}"),
                orders.patch(buyer, order_id, {"state": "refunded"}),
            )
            return int(order["total"])

        return self.client.transact(undo)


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
        shop = Shop(client, event, price=4_500)
        shop.open()

        hers = shop.fill_cart(ada, "A", ["11", "12"], seconds=3)
        print("Ada has A11 and A12 in her cart for three seconds.")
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
