"""Gathers the commits that are sent at about the same time into one request, and so the reads.

A request costs Python many times what a commit in it does. A call knows nothing of this: it gets
the reply that it would have got alone, as soon as the coordinator has it. Nothing here does I/O.
"""

import json
import math
import threading
from collections import defaultdict
from contextlib import suppress

import httpx

from ._json import decode
from ._sends import (
    READS_PATH,
    Kind,
    Pending,
    Reply,
    Send,
    Silence,
    json_or_none,
    leaves_connection_fit,
)
from ._window import Window

# A batch takes in commits for this long for each earlier one that is unanswered. So a lone commit
# does not wait, and a slow cluster gets larger batches rather than more connections.
LINGER = 0.001
# Proxies refuse bodies of over 1 MiB by default.
MOST_BYTES = 512 << 10
MOST_COMMITS = 1024
# In one request, and in one call that shares it.
MOST_READS, MOST_READS_EACH = 1000, 10
FIRST_WINDOW, LEAST_WINDOW, LARGEST_WINDOW = 256, 32, 2048
# The coordinator stops counting a commit after this long.
STUCK = 0.5
# The library's timeout starts afresh with each line. A batch is given up this long after its own.
GRACE = 0.25
OVERDUE = Silence("ReadTimeout", timed_out=True)
# These statuses speak of the token, the address or the load, and so are true of each member.
WHATEVER_THE_CONTENT = 401, 404, 408, 429, 502, 503, 504


class Batch:
    most = MOST_COMMITS

    def __init__(self, first: Send, pending: Pending) -> None:
        self.members = [(first, pending)]
        self.route, self.timeout = (first.coordinator, first.kind), first.timeout
        self.bytes = len(first.content or b"")
        self.linger, self._unread = 0.0, b""
        self._answered: set[int] = set()

    def take(self, send: Send, pending: Pending) -> bool:
        size = self.bytes + len(send.content or b"")
        if size > MOST_BYTES or len(self.members) == self.most:
            return False
        self.members.append((send, pending))
        self.bytes, self.timeout = size, min(self.timeout, send.timeout)
        return True

    def request(self, connection: httpx.Client | httpx.AsyncClient) -> httpx.Request:
        transactions = b",".join([send.content or b"" for send, _ in self.members])
        return connection.build_request(
            "POST",
            f"{self.route[0]}/v1/batch",
            content=b'{"transactions":[%b]}' % transactions,
            headers={"Accept": "application/x-ndjson"},
            timeout=self.timeout,
        )

    def hear(self, response: httpx.Response, chunk: bytes) -> int | None:
        """Takes the next part of the answer, and returns the window if that names one."""
        *lines, self._unread = (self._unread + chunk).split(b"\n")
        headers, window = dict(response.headers), None
        for text in lines:
            # A line of any other shape is not Ledgerline's, and answers nothing.
            with suppress(TypeError, LookupError, ValueError):
                window = self._hear_line(text, headers)
        return window

    def _hear_line(self, text: bytes, headers: dict[str, str]) -> int | None:
        line = json.loads(text)
        for result in line["results"]:
            send, _ = self.members[index := result["index"]]
            self._tell(index, send.reply(int(result["status"]), result, headers))
        return int(line["window"])

    def hear_problem(self, response: httpx.Response, body: bytes) -> None:
        """A problem that the content may have caused says nothing of any one member."""
        problem, status = json_or_none(body), response.status_code
        for index, (send, _) in enumerate(self.members):
            reply = send.reply(status, problem, response.headers)
            if status not in WHATEVER_THE_CONTENT:
                is_unsure = isinstance(reply, Silence) or status >= 500
                reply = Silence(f"HTTP {status} for its batch", is_unsure, must_go_alone=True)
            self._tell(index, reply)

    def is_answered(self) -> bool:
        return len(self._answered) == len(self.members)

    def end(self, reply: Reply) -> None:
        """Gives this to each member that has had no reply."""
        for index in set(range(len(self.members))) - self._answered:
            self._tell(index, reply)

    def _tell(self, index: int, reply: Reply) -> None:
        if leaves_connection_fit(reply):
            self._answered.add(index)
        if not (pending := self.members[index][1]).done():
            pending.set_result(reply)


class SharedRead(Batch):
    """Its members get one snapshot. Each joins before it departs, so that is fresh for them all."""

    most = MOST_READS // MOST_READS_EACH

    def request(self, connection: httpx.Client | httpx.AsyncClient) -> httpx.Request:
        reads = ",".join([read for send, _ in self.members for read in send.reads])
        content = f'{{"reads":[{reads}],"timeout_ms":{math.ceil(1000 * self.timeout)}}}'
        return connection.build_request(
            "POST", self.route[0] + READS_PATH, content=content, timeout=self.timeout
        )

    def _hear_line(self, text: bytes, headers: dict[str, str]) -> None:
        body, end = decode(text), 0
        if len(body["results"]) == sum(len(send.reads) for send, _ in self.members):
            for index, (send, _) in enumerate(self.members):
                start, end = end, end + len(send.reads)
                own = body | {"results": body["results"][start:end]}
                self._tell(index, send.reply(200, own, headers))


class Batches:
    """Those that still take in commits, and how many are unanswered."""

    def __init__(self, window: Window) -> None:
        self._window, self._lock = window, threading.Lock()
        self._open: dict[tuple[str, Kind, int], Batch] = {}
        self._unanswered: dict[tuple[str, Kind], set[Batch]] = defaultdict(set)

    def join(self, send: Send, pending: Pending) -> tuple[Batch, bool]:
        """If the batch is new, the caller must send it once it has lingered."""
        # A batch has the shortest of its members' timeouts, so those must be much the same.
        key = send.coordinator, send.kind, round(4 * math.log2(send.timeout))
        with self._lock:
            if (batch := self._open.get(key)) and batch.take(send, pending):
                return batch, False
            batch = self._open[key] = (SharedRead if send.reads else Batch)(send, pending)
            batch.linger = LINGER * len(self._unanswered[batch.route])
            return batch, True

    def depart(self, batch: Batch) -> None:
        with self._lock:
            self._close(batch)
            self._unanswered[batch.route].add(batch)
        batch.members = [it for it in batch.members if not it[1].cancelled()]

    def hear(self, batch: Batch, response: httpx.Response, chunk: bytes) -> None:
        """The coordinator gives each batch a window, and this client has their sum."""
        if (window := batch.hear(response, chunk)) is not None:
            routes = self._unanswered.copy().items()
            total = window * sum(len(it) for (_, kind), it in routes if kind != "shared")
            self._window.size = max(LEAST_WINDOW, min(total, LARGEST_WINDOW))

    def end(self, batch: Batch, reply: Reply) -> None:
        """Every batch must end, even one that has not departed."""
        with self._lock:
            self._close(batch)
            self._unanswered[batch.route].discard(batch)
        batch.end(reply)

    def _close(self, batch: Batch) -> None:
        self._open = {key: it for key, it in self._open.items() if it is not batch}
