"""A ticket shop: hold seats for a while, check out, get a refund.

    source dev-cluster/env
    python sdk/python/examples/ticket_shop.py

A seat's key is absent if it is free, "held ORDER UNTIL" or "sold ORDER". No timer frees an expired
hold: the next buyer writes over it. So the shop's clock decides who *may* take a seat, and a
wrong clock can be unfair, but only conditions decide who *has* it, so it is never sold twice.
"""

import secrets
import time
from collections.abc import Sequence
from dataclasses import dataclass

from ledgerline import (
    ABSENT,
    Aborted,
    Client,
    Documents,
    Equals,
    Kv,
    Ledger,
    OutcomeUnknown,
    Transaction,
    Unavailable,
)

seats, payments, orders = Kv("seats"), Ledger("payments"), Documents("orders")

EXCUSES = {
    "condition_failed": "the seats are no longer on hold",
    "insufficient_funds": "there is not enough money",
    "unknown_account": "there is no such account",
}


class Refused(Exception):
    """Something to tell the buyer. No seat and no money has moved."""


@dataclass(frozen=True)
class Hold:
    order: str
    event: str
    block: str
    numbers: Sequence[str]
    until: float

    @property
    def mark(self) -> str:
        return f"held {self.order} {self.until}"


def is_expired(mark: str) -> bool:
    return mark.startswith("held ") and float(mark.split()[-1]) <= time.time()


class Shop:
    """Sells one event's seats. Any method may raise `OutcomeUnknown`: see docs/guide.md."""

    def __init__(self, client: Client, event: str, price: int) -> None:
        self.client, self.event, self.price = client, event, price
        # The partition that counts how often each hold's checkout has been refused.
        self.refusals = f"refusals of {event}"

    def hold(self, block: str, numbers: Sequence[str], seconds: float) -> Hold:
        """Takes all of the seats or none."""
        order, until = secrets.token_hex(8), time.time() + seconds
        hold = Hold(order, self.event, f"{self.event}/{block}", tuple(numbers), until)

        def take(txn: Transaction) -> None:
            for seat in txn.read_all(*(seats.get(hold.block, number) for number in numbers)):
                if seat and not is_expired(seat.value):
                    raise Refused(f"seat {block}{seat.key} is taken")
            txn.write(*(seats.put(hold.block, number, hold.mark) for number in numbers))

        self.client.transact(take)
        return hold

    def checkout(self, hold: Hold, buyer: str) -> None:
        """Seats, payment and order in one request. A late buyer succeeds if nobody else came.

        It is safe to call again, after a double click or a crash. Only a return or `Refused` says
        whether the buyer has paid. After any other exception say "pending", and call it again.
        """
        if hold.event != self.event:
            raise Refused("the seats are for another event")
        try:
            return self._pay(hold, buyer)
        except Aborted as abort:
            reason = abort.reason
        # The abort speaks only of this call. An earlier one may have paid, or be on its way to.
        # Counting this refusal stops any that is on its way, and then the order says which.
        try:
            self.client.commit(seats.add(self.refusals, hold.order, 1))
        except (Aborted, OutcomeUnknown) as failure:
            # That id must not get out: whoever resolved it would take this commit for the sale.
            raise Unavailable("an earlier checkout may still be on its way") from failure
        if earlier := self.client.read(orders.get(buyer, hold.order)):
            if earlier.value["state"] != "paid":
                raise Refused("this order was paid and has been refunded")
        else:
            raise Refused(EXCUSES.get(reason, "the shop could not take the payment: try again"))

    def _pay(self, hold: Hold, buyer: str) -> None:
        total, sold = self.price * len(hold.numbers), f"sold {hold.order}"
        order = {"event": self.event, "block": hold.block, "seats": hold.numbers, "total": total}
        refused = None
        while True:
            no_refusal_since = Equals(refused.value) if refused else ABSENT
            try:
                self.client.commit(
                    *(seats.put(hold.block, n, sold, if_=Equals(hold.mark)) for n in hold.numbers),
                    seats.check(self.refusals, hold.order, if_=no_refusal_since),
                    payments.transfer(buyer, self.event, total, memo=hold.order),
                    orders.put(buyer, hold.order, order | {"state": "paid"}, if_=ABSENT),
                )
                return
            except Aborted as abort:
                if abort.op != len(hold.numbers):
                    raise
            # Another call was refused. This one's buyer is still waiting, and may have money now.
            refused = self.client.read(seats.get(self.refusals, hold.order))

    def refund(self, buyer: str, order_id: str) -> int:
        """Frees the seats and pays back. Of two refunds at once, one finds the order changed."""

        def undo(txn: Transaction) -> int:
            found = txn.read(orders.get(buyer, order_id))
            if found is None or found.value["event"] != self.event:
                raise Refused("there is no such order")
            if found.value["state"] != "paid":
                raise Refused("this order has already been refunded")
            order, ours = found.value, Equals(f"sold {order_id}")
            txn.write(
                *(seats.delete(order["block"], number, if_=ours) for number in order["seats"]),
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
            payments.open(bank, overdraft=True),
            *(payments.open(account) for account in (event, ada, bob)),
            *(payments.transfer(bank, buyer, 10_000) for buyer in (ada, bob)),
        )
        shop = Shop(client, event, price=4_500)

        hers = shop.hold("A", ["11", "12"], seconds=3)
        print("Ada holds A11 and A12 for three seconds.")
        try:
            shop.hold("A", ["12", "13"], seconds=600)
        except Refused as refusal:
            print(f"Bob wants A12 and A13, but {refusal}.")
        time.sleep(3)
        his = shop.hold("A", ["12", "13"], seconds=600)
        shop.checkout(his, bob)
        print(f"Ada's hold ran out. Bob buys, and has {client.read(payments.balance(bob))} left.")
        try:
            shop.checkout(hers, ada)
        except Refused as refusal:
            print(f"Ada pays nothing: {refusal}.")
        print(f"Bob is refunded {shop.refund(bob, his.order)}.")
        print("His account:", [entry.amount for entry in client.scan(payments.entries(bob))])


if __name__ == "__main__":
    main()
