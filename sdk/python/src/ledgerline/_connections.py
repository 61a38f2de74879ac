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
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import aclosing, closing, suppress
from functools import partial
from typing import Any, Generic, Literal, TypeAlias, TypeVar

import httpx

from . import _batches
from ._batches import GRACE, OVERDUE, Batch, Batches
from ._clock import CLOCK_HEADER
from ._sends import Pending, Reply, Send, Silence, Start, Step, Wait, leaves_connection_fit
from ._window import Window

C = TypeVar("C")
H = TypeVar("H", httpx.Client, httpx.AsyncClient)
# Each sort of call has a window of its own.
Sort: TypeAlias = Literal["commit", "read", "question"]

MOST_IDLE = 64
# So many reads, or questions about ids, begin at once. That keeps one event loop busy.
WINDOW = 32
STUCK = 0.1
# For each `Kind`, of questions and of other calls. In all that fits the usual 1,024 open files.
MOST_SENDS = 150
# Threads that were answered together come back one at a time, so a batch waits this long for each.
THREADS_TURN = 0.00005
UNANSWERED = Silence("the answer to its batch had no result for it")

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


class Idle(Generic[C]):
    """Open connections that carry no request, by their coordinators."""

    def __init__(self) -> None:
        self._kept: dict[str, list[C]] = defaultdict(list)
        self._most = MOST_IDLE

    def take(self, coordinator: str) -> C | None:
        try:
            return self._kept[coordinator].pop()
        except IndexError:
            return None

    def keep(self, coordinator: str, connection: C) -> C | None:
        """Returns a connection to close, if there are too many. It is another's if possible."""
        self._kept[coordinator].append(connection)
        kept = self._kept.copy()
        if sum(map(len, kept.values())) <= self._most:
            return None
        return self.take(next((it for it in kept if it != coordinator and kept[it]), coordinator))

    def close(self) -> list[C]:
        self._most = 0
        return [it for url in list(self._kept) for it in iter(partial(self.take, url), None)]


def _ready(idle: H | None, make: type[H], options: dict[str, Any]) -> H:
    """The headers name the cluster, which may have changed since a connection was made."""
    if idle is None:
        return make(**options)
    idle.headers.pop(CLOCK_HEADER, None)
    idle.headers.update(options["headers"])
    return idle


def _in_thread(delay: float, work: Callable[[], object]) -> None:
    thread = threading.Timer(delay, work)
    thread.daemon = True
    thread.start()


def _beside(work: Callable[[], object]) -> None:
    """A process at its limit of threads, or one that is exiting, does the work in this thread."""
    try:
        _in_thread(0, work)
    except RuntimeError:
        work()


class Connections:
    """For the threads of one process. They bound the number of connections."""

    def __init__(self, options: Callable[[str], dict[str, Any]]) -> None:
        self.window = Window(_batches.FIRST_WINDOW, _batches.STUCK, _in_thread)
        self._options, self._batches = options, Batches(self.window)
        self._idle: Idle[httpx.Client] = Idle()
        self.is_closed = False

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

    def close(self) -> None:
        self.is_closed = True
        for connection in self._idle.close():
            connection.close()

    def _start(self, send: Send) -> Pending:
        """A thread cannot be cancelled, so it runs until the send ends."""

        def run() -> None:
            try:
                pending.set_result(self._send(send))
            except Exception as failure:
                pending.set_exception(failure)

        pending: concurrent.futures.Future[Reply] = concurrent.futures.Future()
        pending.set_running_or_notify_cancel()
        _beside(run)
        return pending

    def _send(self, send: Send) -> Reply:
        if not send.is_batched():
            return self._send_alone(send)
        pending: concurrent.futures.Future[Reply] = concurrent.futures.Future()
        batch, is_new = self._batches.join(send, pending)
        linger = batch.linger + THREADS_TURN * max(len(self.window) - 1, 0)
        if is_new:
            try:
                if linger:
                    time.sleep(linger)
            finally:
                # Other threads depend on this, even if this one is interrupted.
                self._dispatch(batch)
        try:
            return pending.result(linger + send.timeout + GRACE)
        except concurrent.futures.TimeoutError:
            return OVERDUE

    def _dispatch(self, batch: Batch) -> None:
        """Several commits need a thread, since each caller goes on as soon as it has its reply."""

        def carry() -> None:
            reply: Reply = UNANSWERED
            try:
                reply = self._send_alone(batch.members[0][0]) if is_lone else self._send_all(batch)
            finally:
                self._batches.end(batch, reply)

        self._batches.depart(batch)
        if is_lone := len(batch.members) == 1:
            carry()
        else:
            _beside(carry)

    def _send_alone(self, send: Send) -> Reply:
        connection, reply = self._connect(send.coordinator), None
        try:
            reply = send.reply_in(connection.send(send.request(connection, send.timeout)))
        except (httpx.RequestError, OSError) as failure:
            reply = Silence.after(failure)
        finally:
            self._release(send.coordinator, connection, leaves_connection_fit(reply))
        return reply

    def _send_all(self, batch: Batch) -> Reply:
        """Returns the reply for the members that have had none."""
        connection = self._connect(batch.route[0])
        try:
            with closing(connection.send(batch.request(connection), stream=True)) as response:
                if response.status_code != 200:
                    batch.hear_problem(response, response.read())
                else:
                    for chunk in response.iter_bytes():
                        self._batches.hear(batch, response, chunk)
                    self._batches.hear(batch, response, b"\n")
        except (httpx.RequestError, OSError) as failure:
            return Silence.after(failure)
        finally:
            self._release(batch.route[0], connection, batch.is_answered())
        return UNANSWERED

    def _connect(self, coordinator: str) -> httpx.Client:
        return _ready(self._idle.take(coordinator), httpx.Client, self._options(coordinator))

    def _release(self, coordinator: str, connection: httpx.Client, has_answered: bool) -> None:
        if spare := self._idle.keep(coordinator, connection) if has_answered else connection:
            spare.close()


class AsyncConnections:
    """For the tasks of one event loop.

    Commits, reads and questions about ids never queue behind each other, nor first sends behind
    resends. So a crowd that waits for one shard holds up nobody who has no need of it.
    """

    def __init__(self, options: Callable[[str], dict[str, Any]]) -> None:
        self.loop = asyncio.get_running_loop()
        self.windows: dict[Sort, Window] = {
            "commit": Window(_batches.FIRST_WINDOW, _batches.STUCK, self.loop.call_later),
            "read": Window(WINDOW, STUCK, self.loop.call_later),
            "question": Window(WINDOW, STUCK, self.loop.call_later),
        }
        self._options, self._batches = options, Batches(self.windows["commit"])
        self._idle: Idle[httpx.AsyncClient] = Idle()
        self.is_closed = False
        self._rooms: dict[object, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MOST_SENDS)
        )
        # The event loop keeps no task alive.
        self._tasks: set[asyncio.Task[Any]] = set()

    def take(self, step: Step) -> Awaitable["Reply | Pending | None"]:
        return self._send(step) if isinstance(step, Send) else self._take_other(step)

    async def _take_other(self, step: Start | Wait | float) -> "Pending | None":
        if isinstance(step, Start):
            return asyncio.ensure_future(self._send(step.send))
        if isinstance(step, Wait):
            await asyncio.wait([step.pending], timeout=step.at_most)
        else:
            await asyncio.sleep(step)
        return None

    async def close(self) -> None:
        self.is_closed = True
        for connection in self._idle.close():
            await connection.aclose()

    def _send(self, send: Send) -> Awaitable[Reply]:
        if not send.is_batched():
            return self._send_in_turn(send)
        pending: asyncio.Future[Reply] = self.loop.create_future()
        batch, is_new = self._batches.join(send, pending)
        if is_new:
            # A task that is cancelled before it has begun runs no `finally`.
            carrier = self._spawn(self._carry(batch))
            carrier.add_done_callback(lambda _: self._batches.end(batch, OVERDUE))
        return pending

    async def _carry(self, batch: Batch) -> None:
        await asyncio.sleep(batch.linger)
        self._batches.depart(batch)
        match batch.members:
            case []:
                return
            case [(send, pending)]:
                task = self._spawn(self._send_alone(send, send.timeout))
                pending.add_done_callback(lambda _: task.cancel())
            case _:
                task = self._spawn(self._send_all(batch))
        await asyncio.wait([task], timeout=batch.timeout + GRACE)
        if not task.cancel() and not task.cancelled():
            self._batches.end(batch, task.result())

    async def _send_in_turn(self, send: Send) -> Reply:
        room, began = self._rooms[send.content is None, send.kind], time.monotonic()
        has_left = False

        async def in_turn() -> Reply:
            nonlocal has_left
            async with room:
                has_left, waited = True, time.monotonic() - began
                return await self._send_alone(send, max(send.timeout - waited, send.timeout / 2))

        task = self._spawn(in_turn())
        try:
            await asyncio.wait([task], timeout=send.timeout)
            if not has_left:
                return Silence("too many calls are waiting in this client", may_have_arrived=False)
            return await asyncio.shield(task)
        finally:
            task.cancel()

    def _spawn(self, work: Coroutine[Any, Any, C]) -> "asyncio.Task[C]":
        """`httpx` can swallow a cancellation, so it runs in a task that nobody need wait for."""
        task = self.loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _send_alone(self, send: Send, timeout: float) -> Reply:
        connection, reply = self._connect(send.coordinator), None
        try:
            reply = send.reply_in(await connection.send(send.request(connection, timeout)))
        except (httpx.RequestError, OSError) as failure:
            reply = Silence.after(failure)
        finally:
            await self._release(send.coordinator, connection, leaves_connection_fit(reply))
        return reply

    async def _send_all(self, batch: Batch) -> Reply:
        """Returns the reply for the members that have had none."""
        connection = self._connect(batch.route[0])
        try:
            response = await connection.send(batch.request(connection), stream=True)
            async with aclosing(response):
                if response.status_code != 200:
                    batch.hear_problem(response, await response.aread())
                else:
                    async for chunk in response.aiter_bytes():
                        self._batches.hear(batch, response, chunk)
                    self._batches.hear(batch, response, b"\n")
        except (httpx.RequestError, OSError) as failure:
            return Silence.after(failure)
        finally:
            await self._release(batch.route[0], connection, batch.is_answered())
        return UNANSWERED

    def _connect(self, coordinator: str) -> httpx.AsyncClient:
        return _ready(self._idle.take(coordinator), httpx.AsyncClient, self._options(coordinator))

    async def _release(
        self, coordinator: str, connection: httpx.AsyncClient, has_answered: bool
    ) -> None:
        if spare := self._idle.keep(coordinator, connection) if has_answered else connection:
            await spare.aclose()
