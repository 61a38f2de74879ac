"""The asyncio client."""

import asyncio
import copy
import inspect
import os
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import closing
from datetime import datetime
from typing import Any, TypeVar, cast, overload

from ._calls import Call, Cluster, Pages, Results, Retries
from ._changes import Changes
from ._connections import AsyncConnections, Connections, Local, Sort, import_early, this_process
from ._coordinators import Coordinators
from ._interactive import Interactive
from ._outcomes import Aborted, Committed, Rejected, Unavailable
from ._stores import Op, Page, Read
from ._sync import run_blocking
from ._tasks import (
    Started,
    end_by_cancellation,
    is_cancelling,
    is_marked,
    mark_new_tasks,
    unseen_failure,
)
from ._threads import GRACE_S, POLL_S, Threads
from ._values import work_in

T = TypeVar("T")


class AsyncClient:
    """`Client`, for asyncio.

    A commit whose task is cancelled may still take effect. Give it an `id` to be able to ask.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 10.0,
    ) -> None:
        import_early(is_async=True)
        self._use(Cluster(Coordinators(urls, token, ca_file), timeout))

    def _use(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._bound: dict[tuple[str, str], AsyncClient] = {}
        self._connections = Local(
            lambda: (this_process(), asyncio.get_running_loop()),
            lambda: AsyncConnections(cluster.http_options),
        )

    def _bound_to(self, cluster: str, app: str) -> "AsyncClient":
        """A client whose calls only that cluster takes, and only as that application's."""
        if (cluster, app) not in self._bound:
            bound = copy.copy(self)
            bound._use(self._cluster.bound_to(cluster, app))
            self._bound.setdefault((cluster, app), bound)
        self._bound[cluster, app]._cluster.learn_from(self._cluster)
        return self._bound[cluster, app]

    def new_id(self) -> str:
        """A fresh id, of a decision group that was up when this client last heard.

        An id that is dated ahead can commit again in a restored cluster. So a client that has had
        no answer yet first asks for the cluster's date, and blocks for up to two seconds.
        """
        if not self._cluster.awaits_date():
            return self._cluster.new_id()
        with closing(Connections(self._cluster.http_options)) as connections:
            return run_blocking(self._cluster.new_id_to_save(), connections.take)

    async def commit(self, *ops: Op, id: str | None = None) -> Committed:
        return await self._run(self._cluster.commit(ops, id), "commit")

    @overload
    async def transact(self, body: Callable[["AsyncTransaction"], Awaitable[T]]) -> T: ...

    @overload
    async def transact(
        self, body: Callable[["AsyncTransaction"], Awaitable[T]], *, id: str | None
    ) -> T | None: ...

    async def transact(
        self, body: Callable[["AsyncTransaction"], Awaitable[T]], *, id: str | None = None
    ) -> T | None:
        try:
            value, has_written = await self._transact(body, id)
        except Exception as failure:
            if id is not None and await self._ask(self._cluster.was_committed_earlier(id, failure)):
                return None
            raise
        if id is None or has_written:
            return value
        return None if await self._ask(self._cluster.was_committed_earlier(id, None)) else value

    async def read(self, read: Read[T], *, snapshot: str | None = None) -> T:
        return cast(T, (await self.read_all(read, snapshot=snapshot))[0])

    async def read_all(self, *reads: Read[Any], snapshot: str | None = None) -> Results:
        return await self._run(self._cluster.read_with_others(reads, snapshot))

    async def scan(self, read: Read[Page[T]], *, snapshot: str | None = None) -> AsyncIterator[T]:
        pages = Pages(self._cluster, read, snapshot)
        while pages.more:
            for item in await self._run(pages.next()):
                yield item

    async def changes(
        self,
        after: str | None = None,
        *,
        stores: Sequence[str] = (),
        partition_prefix: str | None = None,
    ) -> AsyncIterator[Changes]:
        while not self._connections.get().is_closed:
            page = await self._run(self._cluster.changes(after, stores, partition_prefix))
            after = page.through
            yield page
        raise Unavailable("the client is closed")

    async def timestamp_at(self, date: datetime) -> str:
        return await self._run(self._cluster.timestamp_at(date))

    async def pin(self, name: str, *, seconds: int, snapshot: str | None = None) -> str:
        """Keeps a snapshot readable: the one given, or else this pin's, or else the present."""
        return await self._run(self._cluster.pin(name, {"ttl_s": seconds, "snapshot": snapshot}))

    async def unpin(self, name: str) -> None:
        await self._run(self._cluster.pin(name, None))

    async def lookup(self, id: str) -> Committed:
        return await self._ask(self._cluster.lookup(id))

    async def resolve(self, id: str) -> Committed:
        return await self._ask(self._cluster.resolve(id))

    async def close(self) -> None:
        for client in (self, *self._bound.values()):
            await client._connections.get().close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _transact(
        self, body: Callable[["AsyncTransaction"], Awaitable[T]], id: str | None
    ) -> tuple[T, bool]:
        retries = Retries(self._cluster.timeout, id)
        while True:
            transaction = AsyncTransaction(self)
            try:
                value = await transaction._run(body)
                return value, await self._run(transaction._commit(id, retries.link), "commit")
            except Aborted as abort:
                await asyncio.sleep(retries.pause_after(abort))

    async def _ask(self, question: Call[T]) -> T:
        return await self._run(question, "question")

    async def _run(self, call: Call[T], sort: Sort = "read") -> T:
        connections, is_answered = self._connections.get(), False
        window, ticket = connections.windows[sort], connections.loop.create_future()
        try:
            # A call's time starts with its first step, so none is lost in this queue.
            window.enter(ticket)
            await ticket
            step = next(call)
            while True:
                try:
                    result = await connections.take(step)
                except Exception as mishap:
                    step = call.throw(mishap)
                else:
                    step = call.send(result)
        except StopIteration as end:
            is_answered = True
            return cast(T, end.value)
        except (Aborted, Rejected):
            is_answered = True
            raise
        finally:
            window.leave(ticket, is_answered)
            call.close()


class AsyncTransaction(Interactive):
    """`Transaction`, for asyncio."""

    def __init__(self, client: AsyncClient) -> None:
        super().__init__(client._cluster)
        self._client = client
        self._turn = asyncio.Lock()

    async def read(self, read: Read[T]) -> T:
        return cast(T, (await self.read_all(read))[0])

    async def read_all(self, *reads: Read[Any]) -> Results:
        with self._reading():
            async with self._turn:
                return await self._client._run(self._read(reads))

    async def _run(self, body: Callable[["AsyncTransaction"], Awaitable[T]]) -> T:
        mark_new_tasks(self)
        references, threads, started = sys.getrefcount(self), Threads(), Started()
        try:
            value = await body(self)
            work = work_in(value)
            tasks = [it for it in work if isinstance(it, asyncio.Task)]
            excused = [it for it in tasks if not it.done() and it is not value]
            if excused and not await end_by_cancellation(excused, self._cluster.timeout):
                self._end(work, has_stray_work=True)
            # There may be thousands of tasks, so they are searched only if something has this.
            while sys.getrefcount(self) > references and (strays := self._strays()):
                if not await end_by_cancellation(strays, self._cluster.timeout):
                    self._end(work, has_stray_work=True)
        except Exception:
            self._stop_if_doomed()
            raise
        finally:
            self._close()
        for task in started.tasks:
            if (failure := unseen_failure(task, self)) is not None:
                self._fail(failure)
        is_reading, deadline = self._unanswered_reads > 0, time.monotonic() + GRACE_S
        while sys.getrefcount(self) > references and threads.is_any_busy_with(self):
            if time.monotonic() > deadline:
                self._end(work, has_stray_work=True)
            await asyncio.sleep(POLL_S)
        # A future may have got its result meanwhile.
        self._end(work and work_in(work), is_reading, excused)
        return value

    def _strays(self) -> list["asyncio.Task[Any]"]:
        """An older task, such as a queue's worker, may name this long after its work is done."""
        others = asyncio.all_tasks() - {asyncio.current_task()}
        users = filter(self._is_used_by, others)
        return [it for it in users if is_marked(it, self) or is_cancelling(it)]

    def _is_used_by(self, task: "asyncio.Task[Any]") -> bool:
        awaited: object = task.get_coro()
        while inspect.iscoroutine(awaited):
            if awaited.cr_frame and any(it is self for it in awaited.cr_frame.f_locals.values()):
                return True
            awaited = awaited.cr_await
        return False
