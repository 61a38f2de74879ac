"""The conformance suite's driver of the Python client. README.md has its protocol."""

import asyncio
import dataclasses
import itertools
import json
import random
import sys
import time
from contextlib import AsyncExitStack, nullcontext, suppress
from datetime import datetime, timezone
from decimal import Decimal
from functools import cache
from typing import Any

import psycopg

import ledgerline
from ledgerline import (
    AsyncClient,
    AsyncTransaction,
    Documents,
    Entry,
    Item,
    Kv,
    Ledger,
    Op,
    Read,
    postgres,
)
from ledgerline._json import encode
from python_bodies import run_body

Message = dict[str, Any]

seats, payments, orders = Kv("seats"), Ledger("payments"), Documents("orders")


class SoldOut(Exception):
    pass


@cache
def client_with(timeout_ms: int) -> AsyncClient:
    return AsyncClient(timeout=timeout_ms / 1000)


def document(text: str) -> Any:
    return json.loads(text, parse_float=ledgerline.Number, parse_int=Decimal)


def condition(step: Message) -> Any:
    match step.get("if"):
        case "text":
            return ledgerline.Equals(step["operand"])
        case "counter":
            return ledgerline.Equals(int(step["operand"]))
        case "document":
            return ledgerline.Equals(document(step["operand"]))
        case "version":
            return ledgerline.Version(step["operand"])
        case other:
            return other


def op(step: Message) -> Op:
    kind, verb = step["op"].split(".")
    if verb == "open":
        terms = {name: step[name] for name in ("overdraft", "currency", "exist_ok") if name in step}
        return payments.open(step["account"], **terms)
    if verb == "set":
        later, seconds = map(op, step["ops"]), step["after_ms"] / 1000
        return seats.set_timer(step["partition"], step["key"], *later, seconds=seconds)
    if verb == "claim":
        return seats.claim(
            step["partition"],
            step["count"],
            from_=step["from"],
            value=step["value"],
            list_in=(step["list_in"], step["field"]) if "list_in" in step else None,
            release_in=step.get("release_in"),
        )
    if verb == "cancel":
        return seats.cancel_timer(step["partition"], step["key"])
    if verb == "transfer":
        return payments.transfer(step["from"], step["to"], int(step["amount"]), memo=step["memo"])
    if verb == "add":
        delta, least, most = (int(step[name]) for name in ("delta", "min", "max"))
        return seats.add(step["partition"], step["key"], delta, min=least, max=most)
    content = [step["value"]] if "value" in step else []
    content += [document(step["body"])] if "body" in step else []
    build = getattr(seats if kind == "kv" else orders, verb)
    built: Op = build(step["partition"], step["key"], *content, if_=condition(step))
    return built


def read(step: Message) -> Read[Any]:
    page = {name: step[name] for name in ("limit", "after", "before", "reverse") if name in step}
    match step["op"]:
        case "timer.get":
            return seats.timer(step["partition"], step["key"])
        case "timer.scan":
            return seats.timers(step.get("partition"), state=step.get("state"), **page)
        case "kv.get":
            return seats.get(step["partition"], step["key"])
        case "doc.get":
            return orders.get(step["partition"], step["key"])
        case "ledger.balance":
            return payments.balance(step["account"], before=step.get("before"))
        case "kv.scan":
            return seats.scan(step["partition"], **page)
        case "doc.scan":
            where = document(step["where"])
            return orders.scan(step["partition"], where=where, **page)
        case _:
            return payments.entries(step["account"], **page)


def shown(step: Message, it: Any) -> Any:
    if isinstance(it, ledgerline.TimerItem):
        return [it.partition, it.key, shown(step, it.timer)]
    if isinstance(it, ledgerline.Timer):
        due_ms, blamed = round(1000 * it.due.timestamp()), -1 if it.op is None else it.op
        return {"due_ms": due_ms, "version": it.version, "reason": it.failure or "", "op": blamed}
    if isinstance(it, Entry) and step.get("dated"):
        return [it.memo, it.time and round(1000 * it.time.timestamp()), it.app or ""]
    if isinstance(it, Entry):
        return [it.transaction, it.timestamp, str(it.amount), it.counterparty, it.memo]
    if not isinstance(it, Item):
        return None if it is None else str(it)
    if step["op"].startswith("doc."):
        return {"key": it.key, "body": encode(it.value), "version": it.version}
    kind = "text" if isinstance(it.value, str) else "counter"
    return {"key": it.key, kind: str(it.value), "version": it.version}


async def perform(request: Message) -> Message:
    client, id = client_with(request["timeout_ms"]), request.get("id")
    ops, steps = [op(step) for step in request.get("ops", [])], request.get("reads", [])
    match request["call"]:
        case "new_id":
            return {"id": client.new_id()}
        case "body":
            return await run_body(client, request["key"], *ops)
        case "commit":
            committed = await client.commit(*ops, id=id)
        case "lookup":
            committed = await client.lookup(request["id"])
        case "resolve":
            committed = await client.resolve(request["id"])
        case "read":
            results = await client.read_all(*map(read, steps), snapshot=request.get("snapshot"))
            return {"snapshot": results.snapshot, "results": list(map(shown, steps, results))}
        case "timestamp_at":
            date = datetime.fromtimestamp(request["unix_ms"] / 1000, timezone.utc)
            return {"timestamp": await client.timestamp_at(date)}
        case "scan":
            items: list[Any] = []
            async for item in client.scan(read(steps[0])):
                if ops and not items:
                    await client.commit(*ops)
                items.append(shown(steps[0], item))
            return {"results": items}
        case "pin":
            seconds, snapshot = request["for_ms"] // 1000, request.get("snapshot")
            return {
                "snapshot": await client.pin(request["key"], seconds=seconds, snapshot=snapshot)
            }
        case "unpin":
            await client.unpin(request["key"])
            return {}
        case "rows":
            return {
                "results": await rows(client, request["key"], request["snapshot"], request["limit"])
            }
        case "changes":
            heard: list[Any] = []
            async for page in client.changes(
                request["snapshot"], partition_prefix=request.get("partition")
            ):
                heard += [[it.id, len(it.ops)] for it in page.transactions]
                if any(it.id == id for it in page.transactions):
                    break
            return {"results": heard}
        case "postgres":
            try:
                committed = await with_sql(client, request, ops)
            except (postgres.Pending, postgres.Lost) as incomplete:
                return {"outcome": type(incomplete).__name__.lower()}
        case "stray":
            return await stray(client, request, ops)
        case "count":
            return await count(client, request, ops)
        case _:
            return await sell(client, request)
    said = {"outcome": "committed", "id": committed.id, "timestamp": committed.timestamp}
    return said | {"claimed": committed.claimed} if committed.claimed else said


async def rows(client: AsyncClient, name: str, snapshot: str, limit: int) -> list[Any]:
    store = next(it for it in (seats, orders, payments) if it.name == name)
    found: list[Any] = []
    for part in range(3):
        async for it in client.scan(store.rows(part=part, parts=3, limit=limit), snapshot=snapshot):
            if store is payments:
                currency = it.get("currency") or ""
                found.append([it["account"], currency, str(it["balance"]), it["overdraft"]])
            else:
                value = encode(it["body"]) if store is orders else str(it["value"])
                found.append([it["partition"], it["key"], value, it["version"]])
    return found


async def count(client: AsyncClient, request: Message, meanwhile: list[Op]) -> Message:
    async def body(transaction: AsyncTransaction) -> Any:
        found = await transaction.read(orders.get(request["partition"], request["key"]))
        assert found
        if found.value["count"] >= request["most"]:
            raise SoldOut("sold out")
        found.value["count"] += 1
        transaction.write(orders.put(request["partition"], request["key"], found.value))
        if meanwhile:
            await client.commit(*meanwhile)
            meanwhile.clear()
        if request.get("wrapped"):
            try:
                await transaction.read(orders.get(request["partition"], request["key"]))
            except ledgerline.Aborted as abort:
                raise LookupError(str(abort)) from None
        return found.value["count"]

    return {"outcome": "committed", "value": await client.transact(body, id=request.get("id"))}


async def run_sql(connection: psycopg.AsyncConnection[Any], statement: str, way: str = "") -> None:
    match way:
        case "method":
            await (connection.commit() if statement == "COMMIT" else connection.rollback())
        case "query":
            await connection.cursor().execute(query=psycopg.sql.SQL(statement))
        case "batch":
            await connection.cursor().executemany(statement.encode(), [()])
        case "nested":
            async with connection.transaction():
                await connection.execute(statement)
        case "around":
            await psycopg.AsyncCursor(connection).execute(statement)
        case "raw":
            if message := connection.pgconn.exec_(statement.encode()).error_message:
                raise psycopg.Error(message.decode())
        case _:
            await connection.execute(statement)


async def with_sql(client: AsyncClient, request: Message, ops: list[Op]) -> ledgerline.Committed:
    late: list[tuple[Any, ...]] = []

    async def body(connection: psycopg.AsyncConnection[Any]) -> list[Op]:
        for step in request["sql"]:
            if step.endswith("|late"):
                late.append((connection, *step.split("|")[:-1]))
                continue
            with suppress(psycopg.Error) if request.get("key") == "hide" else nullcontext():
                await run_sql(connection, *step.split("|"))
        return ops

    async with AsyncExitStack() as stack:
        connections = [
            await stack.enter_async_context(await psycopg.AsyncConnection.connect(request[it]))
            for it in ("dsn", "finisher")
            if it in request
        ]
        try:
            return await postgres.transact_async(
                client, connections[0], body, request.get("id"), finisher=connections[-1]
            )
        finally:
            for step in late:
                with suppress(psycopg.Error):
                    await run_sql(*step)
                await connections[0].commit()


async def stray(client: AsyncClient, request: Message, ops: list[Op]) -> Message:
    async def body(transaction: AsyncTransaction) -> Message:
        transaction.write(*ops)
        asyncio.gather(transaction.read_all(), return_exceptions=True)
        return await asyncio.sleep(request["for_ms"] / 1000, {"outcome": "committed"})

    return await client.transact(body)


async def sell(client: AsyncClient, request: Message) -> Message:
    tally: Message = {"committed": 0, "failures": []}
    end = time.monotonic() + request["for_ms"] / 1000

    async def buy(caller: int) -> None:
        for n in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
            event = f"{request['sale']}/event-{int(64 * random.random() ** 3)}"
            buyer, order = f"{request['sale']}/buyer-{random.randrange(1000)}", f"{caller}-{n}"
            try:
                await client.commit(
                    seats.put(event, order, buyer, if_="absent"),
                    payments.transfer(buyer, event, 4500),
                    orders.put(buyer, order, {"event": event, "total": 4500}, if_="absent"),
                )
                tally["committed"] += 1
            except Exception as error:
                tally["failures"].append(failure(error, None))

    await asyncio.gather(*map(buy, range(request["callers"])))
    return tally


def failure(error: Exception, id: str | None) -> Message:
    match error:
        case ledgerline.Aborted():
            blamed = -1 if error.op is None else error.op
            return {"outcome": "aborted", "reason": error.reason, "op": blamed}
        case ledgerline.Rejected():
            return {"outcome": "rejected", "field": error.field}
        case ledgerline.Unavailable():
            return {"outcome": "unavailable", "detail": str(error)}
        case ledgerline.OutcomeUnknown():
            return {"outcome": "unknown", "id": error.id, "detail": str(error)}
        case asyncio.TimeoutError():
            return {"outcome": "unknown", "id": id}
    return {"outcome": str(error)}


async def answer(request: Message) -> None:
    patience = request["cancel_after_ms"] / 1000 if "cancel_after_ms" in request else None
    try:
        with ledgerline.traced(request.get("traceparent")):
            said = await asyncio.wait_for(perform(request), patience)
    except Exception as error:
        said = failure(error, request.get("id"))
        if isinstance(error, ledgerline.Aborted) and error.at and "placed" in request:
            said["at"] = dataclasses.asdict(error.at)
    print(json.dumps(said | {"n": request["n"]}), flush=True)


async def main() -> None:
    client_with(10_000)  # Bad settings end the driver at once.
    tasks, lines = [], asyncio.StreamReader(limit=sys.maxsize)
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    while line := await lines.readline():
        tasks.append(asyncio.create_task(answer(json.loads(line))))


if __name__ == "__main__":
    asyncio.run(main())
