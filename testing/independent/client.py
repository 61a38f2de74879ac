"""A small HTTP client that writes down every call and its answer.

The record has one JSON object on each line. A call has `kind` (commit, read, lookup, resolve,
locks or probe), `request`, `sent`, `done`, `status` (0 if no answer came) and `answer`. Any other
line is a mark left by the faults. All times are from one monotonic clock.
"""

import asyncio
import copy
import json
import os
import ssl
import time
import uuid
from collections import defaultdict
from urllib.parse import urlsplit

GRACE_S = 0.4  # How long to wait for an answer beyond the request's own timeout.


def new_id(age_s=0):
    """Returns a fresh UUIDv7, dated `age_s` ago."""
    raw = bytearray(int((time.time() - age_s) * 1000).to_bytes(6, "big") + os.urandom(10))
    raw[6] = raw[6] & 0x0F | 0x70
    raw[8] = raw[8] & 0x3F | 0x80
    return str(uuid.UUID(bytes=bytes(raw)))


def without_digits(found):
    """Drops a string that spells the number beside it. A wrong one stays, and fails the checks."""
    for name in ("balance", "amount", "value"):
        if type(found.get(name)) is int and found.get(f"{name}_text") == str(found[name]):
            del found[f"{name}_text"]
    return found


def hash_of(txn_id):
    """XXH3-64 of an id's 16 bytes, which chooses its decision group."""
    raw, word = uuid.UUID(txn_id).bytes, 2**64
    low = int.from_bytes(raw[:8], "little") ^ 0x6782737BEA4239B9
    high = int.from_bytes(raw[8:], "little") ^ 0xAF56BC3B0996523A
    swapped = int.from_bytes(low.to_bytes(8, "little"), "big")
    upper, lower = divmod(low * high, word)
    mixed = (len(raw) + swapped + high + (upper ^ lower)) % word
    mixed = (mixed ^ mixed >> 37) * 0x165667919E3779F9 % word
    return mixed ^ mixed >> 32


def id_in(groups, count):
    """A fresh id that one of these decision groups, out of `count`, decides."""
    return next(txn_id for txn_id in iter(new_id, None) if hash_of(txn_id) % count in groups)


def final_outcome(call):
    """Returns "committed" or "aborted" if the call's answer says so, otherwise None."""
    outcome = call["answer"].get("outcome")
    return outcome if outcome in ("committed", "aborted") else None


async def read_response(reader):
    lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines[1:] if ": " in line)
    if headers.get("transfer-encoding") == "chunked":
        body = b""
        while size := int(await reader.readline(), 16):
            body += (await reader.readexactly(size + 2))[:-2]
        await reader.readline()
    else:
        body = await reader.readexactly(int(headers.get("content-length", 0)))
    return int(lines[0].split()[1]), headers, body


class Client:
    """Never repeats a request by itself, so that the record shows everything that was sent."""

    def __init__(self, record, ca_file=None, token=None, source=None, tunnels=None):
        self.record, self.source, self.tunnels = record, source, tunnels
        self.tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self.token = token
        self.idle = defaultdict(list)

    def sibling(self):
        """A client with the same record and connections of its own."""
        sibling = copy.copy(self)
        sibling.idle = defaultdict(list)
        return sibling

    def hang_up(self):
        for _, writer in (pair for pairs in self.idle.values() for pair in pairs):
            writer.transport.abort()

    def mark(self, kind, **fields):
        self.write({"kind": kind, "at": time.monotonic(), **fields})

    def write(self, line):
        self.record.write(json.dumps(line, separators=(",", ":")) + "\n")

    async def connect(self, url):
        while self.idle[url]:
            reader, writer = self.idle[url].pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.transport.abort()
        address = urlsplit(url)
        if self.tunnels:
            return await self.tunnels.open_connection(address.netloc)
        return await asyncio.open_connection(
            address.hostname, address.port, ssl=self.tls, local_addr=self.source
        )

    async def http(self, url, method, path, body=None, wait_s=1.0, token=None):
        """Returns the status and the JSON object, unrecorded. `token=""` sends no token."""
        if not isinstance(body, str):
            body = "" if body is None else json.dumps(body)
        token = self.token if token is None else token
        head = f"{method} {path} HTTP/1.1\r\nHost: {urlsplit(url).netloc}\r\n"
        head += f"Content-Type: application/json\r\nContent-Length: {len(body.encode())}\r\n"
        head += f"Authorization: Bearer {token}\r\n" if token else ""
        writer = None
        try:
            async with asyncio.timeout(wait_s):
                reader, writer = await self.connect(url)
                writer.write(f"{head}\r\n{body}".encode())
                status, headers, text = await read_response(reader)
        except (OSError, EOFError, ValueError):
            if writer:
                writer.transport.abort()
            return 0, {}
        if headers.get("connection") == "close" or status in (401, 403, 413):
            writer.transport.abort()
        else:
            self.idle[url].append((reader, writer))
        is_json = "json" in headers.get("content-type", "")
        if not is_json:
            return status, {"text": text.decode()}
        return status, json.loads(text, object_hook=without_digits)

    async def call(self, kind, url, method, path, request, timeout_ms, token=None, **notes):
        sent = time.monotonic()
        wait_s = timeout_ms / 1000 + GRACE_S
        status, answer = await self.http(url, method, path, request, wait_s, token)
        call = {"kind": kind, "url": url, "request": request, "sent": sent, **notes}
        call |= {"done": time.monotonic(), "status": status, "answer": answer}
        self.write(call)
        return call

    async def commit(self, url, request, **notes):
        path, timeout_ms = "/v1/transactions", request["timeout_ms"]
        return await self.call(
            "commit", url, "POST", path, request, timeout_ms, id=request["id"], **notes
        )

    async def read(self, url, reads, snapshot=None, timeout_ms=1000, **notes):
        request = {"reads": reads, "timeout_ms": timeout_ms}
        if snapshot:
            request["snapshot"] = snapshot
        return await self.call("read", url, "POST", "/v1/reads", request, timeout_ms, **notes)

    async def lookup(self, url, txn_id, timeout_ms=500):
        path = f"/v1/transactions/{txn_id}?timeout_ms={timeout_ms}"
        return await self.call("lookup", url, "GET", path, None, timeout_ms, id=txn_id)

    async def resolve(self, url, txn_id, timeout_ms=500):
        path = f"/v1/transactions/{txn_id}/resolve?timeout_ms={timeout_ms}"
        return await self.call("resolve", url, "POST", path, None, timeout_ms, id=txn_id)
