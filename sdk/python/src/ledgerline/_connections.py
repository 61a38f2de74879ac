"""The HTTP connections of both clients.

A connection carries one request at a time, and is used again only if that ended in an answer to it.
After anything else (a timeout, a cancellation, a stray answer) nobody knows what it will say next.
That rule is why each is an `httpx` client of its own, and its pool is not relied on.
"""

import asyncio
import concurrent.futures
import importlib
import os
import threading
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from typing import Any, Generic, Literal, TypeAlias, TypeVar

import httpx

from ._json import decode
from ._stores import Json

C = TypeVar("C")

MOST_IDLE = 64
# So many calls begin at once, which is enough to keep one event loop busy.
WINDOW = 32
# A call that has taken this long waits for the cluster, and must keep no other from beginning.
STUCK = 0.1
# For each `Kind`, of questions and of other calls. In all that fits the usual 1,024 open files.
MOST_SENDS = 150


@dataclass(frozen=True)
class Answer:
    status: int
    body: Json
    headers: httpx.Headers


@dataclass(frozen=True)
class Silence:
    """No answer, or only something that says nothing about the request's fate."""

    why: str
    may_have_arrived: bool = True
    timed_out: bool = False


Reply: TypeAlias = Answer | Silence
Kind: TypeAlias = Literal["first", "again", "patient"]
Pending: TypeAlias = "concurrent.futures.Future[Reply] | asyncio.Future[Reply]"


@dataclass(frozen=True)
class Send:
    method: str
    url: str
    content: bytes | None
    timeout: float
    # Whether a status and a body can be Ledgerline's answer to this very request.
    accepts: Callable[[int, Json], bool]
    kind: Kind

    def request(
        self, connection: httpx.Client | httpx.AsyncClient, timeout: float
    ) -> httpx.Request:
        return connection.build_request(
            self.method, self.url, content=self.content, timeout=timeout
        )

    def reply_in(self, response: httpx.Response) -> Reply:
        try:
            body = decode(response.content)
        except ValueError:
            body = None
        if self.accepts(response.status_code, body):
            return Answer(response.status_code, body, response.headers)
        return Silence(f"HTTP {response.status_code}, which was no answer to this request")


@dataclass(frozen=True)
class Start:
    """Begins a send, and gives its `Pending` reply at once."""

    send: Send


@dataclass(frozen=True)
class Wait:
    pending: Any
    at_most: float


# A `Send` gives its `Reply`. A number is so many seconds of sleep.
Step: TypeAlias = Send | Start | Wait | float


def _silence(failure: Exception) -> Silence:
    is_unsent = isinstance(failure, httpx.ConnectError | httpx.ConnectTimeout)
    why = f"{type(failure).__name__} {failure}".strip()
    return Silence(why, not is_unsent, isinstance(failure, httpx.TimeoutException))


_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def this_process() -> tuple[int, int]:
    """A pid can be used again, and a server that forks from C runs no hook, so this has both."""
    return os.getpid(), _forks


def import_early(is_async: bool) -> None:
    """Imports what a first request would.

    A child that is forked while another thread imports a module waits for that module for ever.
    `httpcore` tries for `sniffio` in every request, which is why this package depends on that.
    """
    for_async = ["sniffio", "httpcore._backends.anyio", "anyio._backends._asyncio"]
    for_async += ["anyio.streams.tls", "concurrent.futures.thread"]
    for name in ["httpcore", "encodings.idna", *(for_async if is_async else [])]:
        with suppress(ImportError):
            importlib.import_module(name)


class Local(Generic[C]):
    """Something that is made afresh for each owner, such as a process.

    What a child has inherited is dropped, not closed: that could disturb the parent's use of it,
    or wait for a lock whose thread was not forked. For the same reason this has no lock.
    """

    def __init__(self, owner: Callable[[], object], make: Callable[[], C]) -> None:
        self._owner, self._make = owner, make
        self._made: tuple[object, C] | None = None

    def get(self) -> C:
        made, owner = self._made, self._owner()
        if made is None or made[0] != owner:
            made = self._made = owner, self._make()
        return made[1]


class Connections:
    """For the threads of one process. They bound the number of connections."""

    def __init__(self, options: dict[str, Any]) -> None:
        self._options, self._most_idle = options, MOST_IDLE
        self._idle: list[httpx.Client] = []

    def take(self, step: Step) -> "Reply | Pending | None":
        if isinstance(step, Send):
            return self._send(step)
        if isinstance(step, Start):
            return self._start(step.send)
        if isinstance(step, Wait):
            concurrent.futures.wait([step.pending], step.at_most)
        else:
            time.sleep(step)
        return None

    def _start(self, send: Send) -> Pending:
        """A thread cannot be cancelled, so it runs until the send ends."""

        def run() -> None:
            try:
                pending.set_result(self._send(send))
            except Exception as failure:
                pending.set_exception(failure)

        pending: concurrent.futures.Future[Reply] = concurrent.futures.Future()
        pending.set_running_or_notify_cancel()
        threading.Thread(target=run, daemon=True).start()
        return pending

    def _send(self, send: Send) -> Reply:
        connection, reply = self._take_idle() or httpx.Client(**self._options), None
        try:
            reply = send.reply_in(connection.send(send.request(connection, send.timeout)))
        except (httpx.RequestError, OSError) as failure:
            reply = _silence(failure)
        finally:
            if isinstance(reply, Answer) and len(self._idle) < self._most_idle:
                self._idle.append(connection)
            else:
                connection.close()
        return reply

    def close(self) -> None:
        self._most_idle = 0
        while connection := self._take_idle():
            connection.close()

    def _take_idle(self) -> httpx.Client | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None


class AsyncConnections:
    """For the tasks of one event loop.

    Questions about ids never queue behind commits and reads, nor first sends behind resends.
    So a crowd that waits for one shard holds up nobody who has no need of it.
    """

    def __init__(self, options: dict[str, Any]) -> None:
        self._options, self._most_idle = options, MOST_IDLE
        self._idle: list[httpx.AsyncClient] = []
        self._windows = {is_question: asyncio.Semaphore(WINDOW) for is_question in (False, True)}
        self._rooms: dict[object, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MOST_SENDS)
        )
        # The event loop keeps no task alive.
        self._tasks: set[asyncio.Task[Any]] = set()

    @asynccontextmanager
    async def place(self, is_question: bool) -> AsyncIterator[None]:
        """Waits for a call's turn to begin."""
        window, is_counted = self._windows[is_question], True

        def leave() -> None:
            nonlocal is_counted
            if is_counted:
                is_counted = False
                window.release()

        await window.acquire()
        timer = asyncio.get_running_loop().call_later(STUCK, leave)
        try:
            yield
        finally:
            timer.cancel()
            leave()

    async def take(self, step: Step) -> "Reply | Pending | None":
        if isinstance(step, Send):
            return await self._send_in_turn(step)
        if isinstance(step, Start):
            return asyncio.create_task(self._send_in_turn(step.send))
        if isinstance(step, Wait):
            await asyncio.wait([step.pending], timeout=step.at_most)
        else:
            await asyncio.sleep(step)
        return None

    async def _send_in_turn(self, send: Send) -> Reply:
        room, began = self._rooms[send.content is None, send.kind], time.monotonic()
        has_left = False

        async def in_turn() -> Reply:
            nonlocal has_left
            async with room:
                has_left, waited = True, time.monotonic() - began
                return await self._send(send, max(send.timeout - waited, send.timeout / 2))

        # `httpx` can swallow a cancellation, so it runs in a task that nobody need wait for.
        task = asyncio.create_task(in_turn())
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        try:
            await asyncio.wait([task], timeout=send.timeout)
            if not has_left:
                return Silence("too many calls are waiting in this client", may_have_arrived=False)
            return await asyncio.shield(task)
        finally:
            task.cancel()

    async def close(self) -> None:
        self._most_idle = 0
        while self._idle:
            await self._idle.pop().aclose()

    async def _send(self, send: Send, timeout: float) -> Reply:
        connection = self._idle.pop() if self._idle else httpx.AsyncClient(**self._options)
        reply = None
        try:
            reply = send.reply_in(await connection.send(send.request(connection, timeout)))
        except (httpx.RequestError, OSError) as failure:
            reply = _silence(failure)
        finally:
            if isinstance(reply, Answer) and len(self._idle) < self._most_idle:
                self._idle.append(connection)
            else:
                await connection.aclose()
        return reply
