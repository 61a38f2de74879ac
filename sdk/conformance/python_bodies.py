"""The bodies of test_bodies.py. Each takes a seat, and leaves the payment to other work."""

import asyncio
import threading
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass

from ledgerline import AsyncClient, AsyncTransaction, Op


@dataclass
class Receipt:
    payment: object


class Till:
    def __init__(self, held: object) -> None:
        self.held = held

    async def fail(self) -> None:
        raise LookupError("no price")


async def run_body(client: AsyncClient, way: str, seat: Op, payment: Op) -> dict[str, str]:
    async def body(txn: AsyncTransaction) -> object:
        txn.write(seat)
        return await rest(way, txn, payment, has_returned)

    has_returned = threading.Event()
    try:
        await client.transact(body)
        return {"outcome": "committed"}
    finally:
        has_returned.set()


async def pay(txn: AsyncTransaction, payment: Op, has_price: bool, delay_s: float = 0) -> None:
    await asyncio.sleep(delay_s)
    if not has_price:
        raise LookupError("no price")
    txn.write(payment)


def pay_after(event: threading.Event, most_s: float | None, txn: AsyncTransaction, op: Op) -> None:
    event.wait(most_s)
    with suppress(RuntimeError):
        txn.write(op)


async def rest(
    way: str, txn: AsyncTransaction, payment: Op, has_returned: threading.Event
) -> object:
    async def ended(has_price: bool) -> "asyncio.Task[None]":
        await asyncio.wait([task := asyncio.create_task(pay(txn, payment, has_price))])
        return task

    match way:
        case "throws":
            raise LookupError("no price")
        case "failed":
            return await ended(False)
        case "failed-in-list":
            return "order", [await ended(False)]
        case "failed-in-map":
            return {"payment": {await ended(False)}}
        case "failed-in-record":
            return Receipt(await ended(False))
        case "failed-in-future":
            (outer := asyncio.get_running_loop().create_future()).set_result(await ended(False))
            return outer
        case "failed-and-gathered":
            return await asyncio.gather(pay(txn, payment, False), return_exceptions=True)
        case "failed-in-object":
            (job := Future[None]()).set_exception(LookupError("no price"))
            return Till(job)
        case "failed-in-a-method":
            return await asyncio.gather(Till(txn).fail(), return_exceptions=True)
        case "other-work-failed":
            txn.write(payment)
            return await asyncio.gather(Till("a text message").fail(), return_exceptions=True)
        case "failed-unseen":
            await ended(False)
            return None
        case "cancelled":
            (task := asyncio.create_task(pay(txn, payment, True))).cancel()
            await asyncio.wait([task])
            return [task]
        case "unfinished-in-list":
            (price := asyncio.get_running_loop().create_future()).add_done_callback(
                lambda _: txn.write(payment)
            )
            return [price]
        case "generator":
            return [map(txn.write, [payment])]
        case "late" | "later-than-the-call":
            arguments = has_returned, 0.1 if way == "late" else None, txn, payment
            threading.Thread(target=pay_after, args=arguments).start()
            return None
        case "finished":
            return [await ended(True)]
        case "handled":
            txn.write(payment)
            try:
                await asyncio.create_task(pay(txn, payment, False))
            except LookupError as error:
                return [error, ValueError("no discount")]
        case "leaves-other-work" | "starts-a-worker":
            txn.write(payment)
            threading.Thread(target=has_returned.wait).start()
            return None
    raise ValueError("no such way")
