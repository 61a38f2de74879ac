#!/usr/bin/env python3
"""Tries to get a wrong answer, or a power, out of a secure cluster on which nothing fails.

Odd documents go in over HTTP and gRPC, and are held to a reading of docs/api.md that shares no code
with the servers. Then come weak tokens, strangers, deleted logs, and the example shop.
It needs `curl`, and `httpx` for the shop. Exits with 0 only if nothing went wrong.
"""

import asyncio
import contextlib
import io
import json
import random
import re
import shutil
import ssl
import sys
import tempfile
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import documents
from client import Client, new_id, read_response
from cluster import Cluster
from history import unless
from model import merge_patch
from workload import doc, kv, ledger, transfer

SDK = Path(__file__).resolve().parents[2] / "sdk/python"
INVALID_ARGUMENT, ALREADY_EXISTS, PERMISSION_DENIED, UNAUTHENTICATED = 3, 6, 7, 16
STRANGER_LIMIT_MB = 500


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, value):
    """A protocol buffer's field that holds bytes, a string or a message."""
    value = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(value)) + value


class Intruder:
    def __init__(self, cluster):
        self.cluster, self.url = cluster, cluster.coordinators[0].url
        self.rng = random.Random("intruders")

    async def connect(self, url=None, protocol="http/1.1"):
        tls, address = (
            ssl.create_default_context(cafile=self.cluster.ca_file),
            urlsplit(url or self.url),
        )
        tls.set_alpn_protocols([protocol])
        return await asyncio.open_connection(address.hostname, address.port, ssl=tls)

    async def http(self, method, path, body=b"", token=None, url=None):
        """The status and the bytes of the answer, which are not parsed, so that spelling shows."""
        body = json.dumps(body).encode() if isinstance(body, dict) else body
        reader, writer = await self.connect(url)
        head = f"{method} {path} HTTP/1.1\r\nHost: {urlsplit(url or self.url).netloc}\r\n"
        head += f"Authorization: Bearer {token or self.cluster.token}\r\n"
        head += f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        writer.write(head.encode() + body)
        status, _, text = await read_response(reader)
        writer.transport.abort()
        return status, text

    async def grpc(self, method, message, token=None, url=None):
        curl = await asyncio.create_subprocess_exec(
            *(
                "curl",
                "--silent",
                "--noproxy",
                "*",
                "--max-time",
                "10",
                "--http2",
                "--data-binary",
                "@-",
            ),
            *("--cacert", self.cluster.ca_file, "--dump-header", "/dev/stderr"),
            *("-H", "content-type: application/grpc", "-H", "te: trailers"),
            *("-H", f"authorization: Bearer {token or self.cluster.token}"),
            f"{url or self.url}/ledgerline.v1.Ledgerline/{method}",
            **dict.fromkeys(("stdin", "stdout", "stderr"), asyncio.subprocess.PIPE),
        )
        reply, head = await curl.communicate(b"\0" + len(message).to_bytes(4, "big") + message)
        status = re.search(rb"grpc-status: *(\d+)", head)
        return status and int(status[1]), reply

    async def write(self, by_grpc, verb, key, text, txn_id=None):
        """Puts or patches a document that is given as bytes. Returns the status, as HTTP has it."""
        txn_id = txn_id or new_id()
        if by_grpc:
            op = field(1, key) + field(2, "k") + field({"put": 4, "patch": 5}[verb], text)
            message = field(1, uuid.UUID(txn_id).bytes) + field(
                2, field(1, "orders") + field(5, op)
            )
            status, reply = await self.grpc("Commit", message)
            is_committed = status == 0 and reply[23:24] == b"\x11"  # The field after the id.
            return 200 if is_committed else {INVALID_ARGUMENT: 400, ALREADY_EXISTS: 422}.get(status)
        request = json.dumps({"id": txn_id, "ops": [doc(verb, key, "k", body="@")]}).encode()
        return (await self.http("POST", "/v1/transactions", request.replace(b'"@"', text)))[0]

    async def read(self, read, text=b""):
        request = json.dumps({"reads": [read]}).encode().replace(b'"@"', text)
        status, answer = await self.http("POST", "/v1/reads", request)
        return documents.parse(answer)["results"][0] if status == 200 else status

    async def odd_documents(self):
        """Each is refused, or is kept, patched, filtered and recognised as the documents say."""
        texts = documents.HOSTILE + [documents.draw(self.rng) for _ in range(250)]
        for number, text in enumerate(texts):
            for by_grpc in (False, True):
                async for complaint in self.odd_document(f"odd-{number}-{by_grpc}", text, by_grpc):
                    yield (
                        complaint
                        and f"{text[:100]}, by {'gRPC' if by_grpc else 'HTTP'}: {complaint}"
                    )

    async def odd_document(self, key, text, by_grpc):
        value, txn_id, get = documents.accept(text), new_id(), doc("get", key, "k")
        status = await self.write(by_grpc, "put", key, text, txn_id)
        if value is documents.REFUSED:
            # prost refuses a string that is not UTF-8 before the service sees it.
            is_refused = status == 400 or (
                status is None and by_grpc and not documents.is_utf8(text)
            )
            yield unless(is_refused, f"a put got {status}")
            yield unless((await self.read(get))["version"] is None, "it was stored")
            found = await self.read(doc("scan", key, where={"a": "@"}), text)
            yield unless(found == 400, f"as a filter it got {found}")
            return
        yield unless(status == 200, f"a put got {status}")
        yield unless((await self.read(get))["body"] == value, "it reads back otherwise")
        respelled = documents.spell(value, self.rng)
        yield unless(
            await self.write(not by_grpc, "put", key, respelled, txn_id) == 200, "respelled"
        )
        patch = documents.draw(self.rng)
        if (change := documents.accept(patch)) is documents.REFUSED:
            yield unless(await self.write(by_grpc, "patch", key, patch) == 400, f"patch {patch}")
        else:
            status = await self.write(not by_grpc, "put", key, patch, txn_id)
            yield unless(
                status == (200 if change == value else 422), f"{patch} resent got {status}"
            )
            if isinstance(change, dict):
                items = (await self.read(doc("scan", key, where="@"), patch))["items"]
                yield unless(bool(items) == documents.matches(value, change), f"filter {patch}")
            yield unless(await self.write(by_grpc, "patch", key, patch) == 200, f"patch {patch}")
            value = merge_patch(value, change)
        yield unless((await self.read(get))["body"] == value, f"patched with {patch}, it is wrong")
        if isinstance(value, dict):
            items = (
                await self.read(doc("scan", key, where="@"), documents.spell(value, self.rng))
            )["items"]
            yield unless(items, "it does not match itself")

    async def metrics_tokens(self):
        """The file's token, and one made with `metrics` alone, open /metrics and nothing else."""
        _, made = await self.http(
            "POST", "/v1/tokens", {"app": "graphs", "permissions": ["metrics"]}
        )
        _, spec = await self.http("GET", "/openapi.json")
        paths = json.loads(spec)["paths"]
        routes = [(method.upper(), path) for path in paths for method in paths[path]]
        routes += [("POST", f"/v1/node/groups/catalog/{order}") for order in ("vouch", "bootstrap")]
        routes += [("POST", "/v1/node/drain"), ("GET", "/v1/node"), ("GET", "/v1/node/locks")]
        bodies = {"/v1/reads": {"reads": []}, "/v1/transactions": {"ops": []}}
        store = next(node.url for node in self.cluster.all if node.role == "store")
        for token in self.cluster.metrics_token, json.loads(made)["token"]:
            yield unless((await self.http("GET", "/metrics", token=token))[0] == 200, "no /metrics")
            for url in self.url, store:
                for method, path in (route for route in routes if route[1].startswith("/v1")):
                    path = path.replace("{id}", new_id()).replace("{group}", "catalog")
                    status, _ = await self.http(method, path, bodies.get(path, b""), token, url)
                    yield unless(status in (401, 403, 404), f"{method} {path} got {status}")
                for method in "Commit", "Read", "Lookup", "Resolve", "Stream", "Describe":
                    message = field(1, uuid.UUID(new_id()).bytes) * (
                        method in ("Lookup", "Resolve")
                    )
                    status, _ = await self.grpc(method, message, token, url)
                    is_refused = status in (PERMISSION_DENIED, UNAUTHENTICATED) or (
                        url == store and status
                    )
                    yield unless(is_refused, f"gRPC {method} got {status}")

    async def strangers(self):
        """Frames that cost a node more than their sender leave it small, and serving."""

        def frame(kind, flags, stream, payload=b""):
            return (
                len(payload).to_bytes(3, "big")
                + bytes([kind, flags])
                + stream.to_bytes(4, "big")
                + payload
            )

        def get(path):
            return b"\x82\x87\x04" + bytes([len(path)]) + path + b"\x01\x01x"

        streams, shut = range(1, 256, 2), frame(4, 0, 0, b"\0\4\0\0\0\0")  # A window of nothing.
        bomb = (
            get(b"/healthz") + b"\x40\x01x\x7f\x81\x1e" + b"v" * 3968
        )  # Enters the dynamic table.
        attacks = {
            "indexed headers": frame(1, 4, 1, bomb)
            + b"".join(frame(1, 4, n, get(b"/healthz") + b"\xbe" * 7) for n in streams[1:]),
            "endless headers": frame(1, 0, 1, bomb) + frame(9, 0, 1, b"\xbe" * 16000) * 8,
            "uncollected answers": shut
            + b"".join(frame(1, 5, n, get(b"/openapi.json")) for n in streams),
            "resets": b"".join(
                frame(1, 5, n, get(b"/")) + frame(3, 0, n, b"\0\0\0\x08") for n in range(1, 2000, 2)
            ),
            "pings": frame(6, 0, 0, bytes(8)) * 5000,
            "tiny bodies": frame(1, 4, 1, get(b"/healthz")) + frame(0, 0, 1, b"x") * 10_000,
        }
        node = self.cluster.coordinators[0]
        for name, frames in attacks.items():
            writers = []
            for _ in range(20):
                opened = await asyncio.gather(
                    *(self.connect(protocol="h2") for _ in range(25)), return_exceptions=True
                )
                for _, writer in (pair for pair in opened if isinstance(pair, tuple)):
                    writer.transport.pause_reading()
                    writer.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frames)
                    writers.append(writer)
            await asyncio.sleep(1)
            status, _ = await self.http(
                "POST", "/v1/transactions", {"ops": [kv("put", "p", "k", value="v")]}
            )
            yield unless(status == 200, f"beside {name}, a commit got {status}")
            peak_mb = (
                int(
                    re.search(
                        r"VmHWM:\s+(\d+)", Path(f"/proc/{node.child.pid}/status").read_text()
                    )[1]
                )
                // 1000
            )
            yield unless(
                peak_mb <= STRANGER_LIMIT_MB, f"after {name}, the node has taken {peak_mb} MB"
            )
            for writer in writers:
                writer.transport.abort()

    async def shop(self):
        """However often a buyer clicks at once, they pay once, and are told what happened."""
        sys.path += [str(SDK / "src"), str(SDK / "examples")]
        import ticket_shop

        ops = [ledger("open", "bank", overdraft=True, currency=ticket_shop.CURRENCY)]
        fans = [f"fan-{n}" for n in range(40)]
        for fan in fans:
            ops += [ledger("open", fan, currency=ticket_shop.CURRENCY), transfer("bank", fan, 10)]
        await self.http("POST", "/v1/transactions", {"ops": ops})
        urls = [node.url for node in self.cluster.coordinators]
        client = ticket_shop.Client(
            urls, token=self.cluster.token, ca_file=str(self.cluster.ca_file)
        )
        shop = ticket_shop.Shop(client, "gala", 10)
        shop.open()

        def succeeds(action, *arguments):
            with contextlib.suppress(ticket_shop.Refused):
                action(*arguments)
                return True
            return False

        with client, ThreadPoolExecutor(8) as pool:
            for pair in zip(fans[::2], fans[1::2]):
                holds = {}
                # The first cart is due while it is being paid for. If it lapses, a second is filled.
                for fan, seconds in zip(pair, (self.rng.uniform(0, 0.1), 60)):
                    holds[fan] = shop.fill_cart(fan, "A", [pair[0]], seconds)
                    clicks = list(holds) * 4
                    told = list(pool.map(lambda fan: succeeds(shop.pay, holds[fan]), clicks))
                    for fan, is_bought in zip(clicks, told):
                        has_paid = client.read(ticket_shop.payments.balance(fan)) == 0
                        yield unless(
                            is_bought == has_paid,
                            f"{fan} paid: {has_paid}, but was told {is_bought}",
                        )
                    if any(told):
                        break
                (buyer,) = {fan for fan, is_bought in zip(clicks, told) if is_bought}
                refunds = pool.map(
                    lambda _: succeeds(shop.refund, buyer, holds[buyer].order), range(4)
                )
                yield unless(sum(refunds) == 1, f"{buyer} was not refunded once")
                yield unless(not succeeds(shop.pay, holds[buyer]), f"{buyer} bought again")

    async def deleted_logs(self):
        """Some of the logs go, from every replica at once. The tables outlast restarts, and the
        shard does not answer as if it were empty."""
        nodes = [node for node in self.cluster.all if node.store == "orders"]
        while not all(list(node.data_dir.rglob("run-*")) for node in nodes):
            ops = [
                doc("put", "bulk", new_id(), body=self.rng.randbytes(100_000).hex())
                for _ in range(15)
            ]
            await self.http("POST", "/v1/transactions", {"ops": ops})
        await self.write(False, "put", "newest", b"1")
        await asyncio.sleep(3)
        await self.cluster.kill(nodes)

        def sizes(node):
            return Counter(path.stat().st_size for path in node.data_dir.rglob("*run-*"))

        before = list(map(sizes, nodes))
        for node, harm in zip(nodes, ("all", "newest", "emptied")):
            logs = sorted(node.data_dir.rglob("log-*"))
            for path in logs[-1:] if harm == "newest" else logs:
                path.write_bytes(b"") if harm == "emptied" else path.unlink()
        for _ in range(3):
            await self.cluster.start(nodes)
            found = await self.read(doc("get", "newest", "k"))
            yield unless(found in (503, 504) or found["version"], f"the newest document is {found}")
            await self.cluster.kill(nodes)
        for node, had in zip(nodes, before):
            yield unless(not had - sizes(node), f"{node.name} has deleted table files")


async def attack(cluster):
    await cluster.kill(cluster.all)
    await cluster.start(cluster.all)  # As children of this process, whose memory it can look up.
    await cluster.sound_groups()
    intruder, wrong = Intruder(cluster), 0
    for name in "odd_documents", "metrics_tokens", "strangers", "shop", "deleted_logs":
        cases = [case async for case in getattr(intruder, name)()]
        violations = list(filter(None, cases))
        print(f"{name}: {len(cases)} cases, {len(violations)} wrong")
        print(*(f"- {violation}\n" for violation in violations[:30]), sep="", end="", flush=True)
        wrong += len(violations)
    return wrong


def main(binary):
    directory = Path(tempfile.mkdtemp(prefix="ledgerline-independent-"))
    cluster = Cluster(binary.resolve(), directory / "cluster", "small", secure=True)
    cluster.client = Client(io.StringIO(), cluster.ca_file, cluster.token)
    try:
        wrong = asyncio.run(attack(cluster))
    finally:
        cluster.close()
        shutil.rmtree(directory)
    print("VIOLATED" if wrong else "Nothing went wrong.")
    return int(bool(wrong))


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1] if sys.argv[1:] else "target/release/ledgerline")))
