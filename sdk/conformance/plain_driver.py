"""A driver for bench.py that uses no client: plain HTTP, unary gRPC, or the `ledgerline` command.

It makes only the calls that the benchmark needs, each on a thread.
"""

import gc
import http.client
import json
import os
import random
import subprocess
import sys
import threading
import time
import uuid
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc

from drivers import Message
from harness import BINARY, ROOT
from ledgerline import new_id
from sale import BUYERS, EVENTS, PRICE

THREADS = 32
ADDRESS = os.environ["LEDGERLINE_URL"].removeprefix("http://")


class Way(ABC):
    """Takes and gives the forms of the HTTP API."""

    @abstractmethod
    def commit(self, ops: list[Message]) -> bool: ...

    @abstractmethod
    def read(self, reads: list[Message], snapshot: str | None) -> Message: ...

    def items(self, scan: Message, snapshot: str | None) -> Iterator[Message]:
        while True:
            answer = self.read([scan], snapshot)
            snapshot, [page] = answer["snapshot"], answer["results"]
            yield from page["items"]
            if page["next"] is None:
                return
            scan = scan | {"after": page["next"]}

    def export(self, store: str, snapshot: str, limit: int) -> Iterable[Message]:
        return self.items({"op": "store.scan", "store": store, "limit": limit}, snapshot)


class Json(Way):
    @abstractmethod
    def post(self, path: str, body: str) -> bytes: ...

    def commit(self, ops: list[Message]) -> bool:
        answer = self.post("transactions", json.dumps({"id": new_id(), "ops": ops}))
        return bool(json.loads(answer)["outcome"] == "committed")

    def read(self, reads: list[Message], snapshot: str | None) -> Message:
        return dict(
            json.loads(self.post("reads", json.dumps({"reads": reads, "snapshot": snapshot})))
        )


class Http(Json, threading.local):
    def __init__(self) -> None:
        self._connection = http.client.HTTPConnection(ADDRESS)

    def post(self, path: str, body: str) -> bytes:
        self._connection.request("POST", f"/v1/{path}", body, {"Content-Type": "application/json"})
        return self._connection.getresponse().read()


class Command(Json):
    def post(self, path: str, body: str) -> bytes:
        words = ["read", "--file"] if path == "reads" else ["send"]
        return subprocess.check_output(
            [BINARY, *words, "-", "--json"], input=body.encode(), stderr=subprocess.PIPE
        )

    def export(self, store: str, snapshot: str, limit: int) -> Iterable[Message]:
        lines = subprocess.check_output(
            [BINARY, "export", store, "--snapshot", snapshot], text=True, stderr=subprocess.PIPE
        )
        return list(json.loads(f"[{','.join(lines.splitlines())}]"))


class Unary(Way):
    def __init__(self) -> None:
        # Under its full path, the schema's package would clash with the Python client's.
        sys.path.append(str(ROOT / "proto/ledgerline/v1"))
        self._types, services = grpc.protos_and_services("ledgerline.proto")
        self._stub = services.LedgerlineStub(grpc.insecure_channel(ADDRESS))

    def commit(self, ops: list[Message]) -> bool:
        request = self._types.CommitRequest(id=uuid.UUID(new_id()).bytes, ops=map(self._op, ops))
        return bool(self._stub.Commit(request).HasField("committed"))

    def read(self, reads: list[Message], snapshot: str | None) -> Message:
        queries = [
            {"store": it["store"], it["op"].replace(".", "_"): self._fields(it)} for it in reads
        ]
        answer = self._stub.Read(
            self._types.ReadRequest(snapshot=snapshot and int(snapshot, 16), reads=queries)
        )
        return {
            "snapshot": f"{answer.snapshot:016x}",
            "results": list(map(self._result, answer.results)),
        }

    @staticmethod
    def _fields(step: Message) -> Message:
        fields = {name: it for name, it in step.items() if name not in ("op", "store")}
        return fields | ({"where": json.dumps(step["where"])} if "where" in step else {})

    def _op(self, op: Message) -> Message:
        kind = op["op"].split(".")[0]
        if kind == "ledger":
            return {"store": op["store"], "transfer": self._fields(op)}
        put = op["value"] if kind == "kv" else json.dumps(op["body"])
        condition: Message | None = {op["if"]: {}} if "if" in op else None
        fields = {
            "partition": op["partition"],
            "key": op["key"],
            "put": put,
            "condition": condition,
        }
        return {"store": op["store"], kind: fields}

    @staticmethod
    def _result(answer: Any) -> Message:
        kind = answer.WhichOneof("kind")
        found = getattr(answer, kind)
        if kind == "doc_get":
            return {"body": json.loads(found.value.text)}
        items = [
            {"key": it.key, "body": json.loads(it.value.text if kind == "doc_scan" else it.body)}
            for it in found.items
        ]
        return {"items": items, "next": found.next if found.HasField("next") else None}


def sell(way: Way, request: Message) -> Message:
    end, sale = time.monotonic() + request["for_ms"] / 1000, request["sale"]

    def buy(caller: int) -> int:
        bought = 0
        while time.monotonic() < end:
            event = f"{sale}/event-{int(EVENTS * random.random() ** 3)}"
            buyer, order = (
                f"{sale}/buyer-{random.randrange(BUYERS)}",
                {"event": event, "total": PRICE},
            )
            new, payment = (
                {"key": f"{caller}-{bought}", "if": "absent"},
                {"from": buyer, "to": event, "amount": PRICE},
            )
            assert way.commit(
                [
                    {"op": "kv.put", "store": "seats", "partition": event, "value": buyer, **new},
                    {"op": "ledger.transfer", "store": "payments", **payment},
                    {"op": "doc.put", "store": "orders", "partition": buyer, "body": order, **new},
                ]
            )
            bought += 1
        return bought

    with ThreadPoolExecutor(THREADS) as threads:
        return {"committed": sum(threads.map(buy, range(request["callers"]))), "failures": []}


def perform(way: Way, request: Message) -> Message:
    """Bodies are answered as JSON values, and rows without their partitions."""
    steps = [it | {"store": "orders"} for it in request.get("ops", []) + request.get("reads", [])]
    for step in steps:
        step.update({name: json.loads(step[name]) for name in ("body", "where") if name in step})
    match request["call"]:
        case "commit":
            return {"outcome": "committed" if way.commit(steps) else "failed"}
        case "read":
            return way.read(steps, None)
        case "scan":
            return {"results": list(way.items(steps[0], None))}
        case "rows":
            rows = way.export(request["key"], request["snapshot"], request["limit"])
            return {"results": [[None, it["key"], it["body"]] for it in rows]}
    return sell(way, request)


def main() -> None:
    gc.disable()  # It would go through all the rows again and again.
    ways: dict[str, type[Http | Unary | Command]] = {
        "http": Http,
        "grpc": Unary,
        "command": Command,
    }
    way, printing = ways[sys.argv[1]](), threading.Lock()

    def answer(request: Message) -> None:
        try:
            said = perform(way, request)
        except Exception as error:
            said = {"outcome": repr(error)}
        with printing:
            print(json.dumps(said | {"n": request["n"]}), flush=True)

    with ThreadPoolExecutor(THREADS) as threads:
        for line in sys.stdin:
            threads.submit(answer, json.loads(line))


if __name__ == "__main__":
    main()
