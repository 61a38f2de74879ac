"""The blocking client."""

import copy
import inspect
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import closing
from datetime import datetime
from typing import Any, TypeVar, cast, overload

from ._calls import Call, Cluster, Pages, Results, Retries
from ._changes import Changes
from ._connections import Connections, Local, import_early, this_process
from ._coordinators import Coordinators
from ._interactive import Interactive
from ._outcomes import Aborted, Committed, Rejected, Unavailable
from ._sends import Step
from ._stores import Op, Page, Read
from ._threads import GRACE_S, POLL_S, Threads
from ._values import work_in

T = TypeVar("T")


class Client:
    """Make one and share it between threads. A forked process may use it too.

    `urls` are the coordinators: give them all, and any one may be down. `token` and `ca_file` are
    for a secure cluster. The defaults are LEDGERLINE_URLS (or LEDGERLINE_URL), LEDGERLINE_TOKEN
    and LEDGERLINE_CA.

    One try takes at most `timeout` seconds, resends included, and none begins
    more than `timeout` after the first.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 10.0,
    ) -> None:
        import_early(is_async=False)
        self._use(Cluster(Coordinators(urls, token, ca_file), timeout))

    def _use(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._bound: dict[tuple[str, str], Client] = {}
        self._connections = Local(this_process, lambda: Connections(cluster.http_options))

    def _bound_to(self, cluster: str, app: str) -> "Client":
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
        no answer yet first asks for the cluster's date, and waits for up to two seconds.
        """
        if not self._cluster.awaits_date():
            return self._cluster.new_id()
        return self._run(self._cluster.new_id_to_save())

    def commit(self, *ops: Op, id: str | None = None) -> Committed:
        """Makes all of the operations take effect, in order, or none.

        Raises `Aborted`, another `Error`, or `OutcomeUnknown`. Without an `id`, a transient abort
        is tried again under a new one. With one, the same operations always get the same outcome.
        """
        return self._run_in_turn(self._cluster.commit(ops, id))

    @overload
    def transact(self, body: Callable[["Transaction"], T]) -> T: ...

    @overload
    def transact(self, body: Callable[["Transaction"], T], *, id: str | None) -> T | None: ...

    def transact(self, body: Callable[["Transaction"], T], *, id: str | None = None) -> T | None:
        """Runs `body`, commits what it wrote, and returns its value. Raises as `commit` does.

        If something that it read has changed, `body` runs again, so it must have no other effects.
        If it raises, nothing is written.

        With an `id`, saved beforehand, it takes effect at most once however often it is called,
        and `resolve(id)` tells what became of it. Only the call whose writes committed returns a
        value, and any other that finds the id committed returns None. An id has one outcome, so
        `conflict` is raised and not tried again, and a call that writes nothing uses the id up too.
        """
        if inspect.iscoroutinefunction(body):
            raise TypeError("an async body would never be run: use an AsyncClient")
        try:
            value, has_written = self._transact(body, id)
        except Exception as failure:
            if id is not None and self._run(self._cluster.was_committed_earlier(id, failure)):
                return None
            raise
        if id is None or has_written:
            return value
        return None if self._run(self._cluster.was_committed_earlier(id, None)) else value

    def read(self, read: Read[T], *, snapshot: str | None = None) -> T:
        """Sees every commit acknowledged so far, or else those up to `snapshot`."""
        return cast(T, self.read_all(read, snapshot=snapshot)[0])

    def read_all(self, *reads: Read[Any], snapshot: str | None = None) -> Results:
        """Answers reads of any stores as of one instant."""
        return self._run(self._cluster.read_with_others(reads, snapshot))

    def scan(self, read: Read[Page[T]], *, snapshot: str | None = None) -> Iterator[T]:
        """The items of every page, as of one instant. That lasts for about a minute, so for a slow
        loop give the snapshot of a `pin`, or scan again with `after`.
        """
        pages = Pages(self._cluster, read, snapshot)
        while pages.more:
            yield from self._run(pages.next())

    def changes(
        self,
        after: str | None = None,
        *,
        stores: Sequence[str] = (),
        partition_prefix: str | None = None,
    ) -> Iterator[Changes]:
        """Pages of the transactions that commit after a timestamp, until `close`. Some are empty.

        The defaults are the cluster's beginning, and all the stores that the token may read.
        A `partition_prefix` keeps only the operations on partitions or accounts that begin so.
        """
        while not self._connections.get().is_closed:
            page = self._run(self._cluster.changes(after, stores, partition_prefix))
            after = page.through
            yield page
        raise Unavailable("the client is closed")

    def timestamp_at(self, date: datetime) -> str:
        """Above every commit before that second, and below every other. It must have passed."""
        return self._run(self._cluster.timestamp_at(date))

    def pin(self, name: str, *, seconds: int, snapshot: str | None = None) -> str:
        """Keeps a snapshot readable: the one given, or else this pin's, or else the present."""
        return self._run(self._cluster.pin(name, {"ttl_s": seconds, "snapshot": snapshot}))

    def unpin(self, name: str) -> None:
        self._run(self._cluster.pin(name, None))

    def lookup(self, id: str) -> Committed:
        """Changes nothing. Raises `Aborted`, or `OutcomeUnknown` if in flight or never seen."""
        return self._run(self._cluster.lookup(id))

    def resolve(self, id: str) -> Committed:
        """The final outcome: an id that had none is cancelled, and can never commit.

        Raises `Aborted`, or `OutcomeUnknown` if the cluster cannot say. Ask again after that,
        unless it is an `Unresolvable`.
        """
        return self._run(self._cluster.resolve(id))

    def close(self) -> None:
        for client in (self, *self._bound.values()):
            client._connections.get().close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _transact(self, body: Callable[["Transaction"], T], id: str | None) -> tuple[T, bool]:
        retries = Retries(self._cluster.timeout, id)
        while True:
            transaction = Transaction(self)
            try:
                value = transaction._run(body)
                return value, self._run_in_turn(transaction._commit(id, retries.link))
            except Aborted as abort:
                time.sleep(retries.pause_after(abort))

    def _run_in_turn(self, commit: Call[T]) -> T:
        window, is_answered = self._connections.get().window, False
        ticket: Future[None] = Future()
        try:
            window.enter(ticket)
            ticket.result()
            value, is_answered = self._run(commit), True
            return value
        except (Aborted, Rejected):
            is_answered = True
            raise
        finally:
            window.leave(ticket, is_answered)

    def _run(self, call: Call[T]) -> T:
        return run_blocking(call, lambda step: self._connections.get().take(step))


def run_blocking(call: Call[T], take: Callable[[Step], object]) -> T:
    with closing(call):
        try:
            step = next(call)
            while True:
                try:
                    result = take(step)
                except Exception as mishap:
                    step = call.throw(mishap)
                else:
                    step = call.send(result)
        except StopIteration as end:
            return cast(T, end.value)


class Transaction(Interactive):
    """Reads share one snapshot. One that is already out of date ends this run of the body."""

    def __init__(self, client: Client) -> None:
        super().__init__(client._cluster)
        self._client = client
        # Concurrent first reads would each take a snapshot of their own.
        self._turn = threading.Lock()

    def read(self, read: Read[T]) -> T:
        return cast(T, self.read_all(read)[0])

    def read_all(self, *reads: Read[Any]) -> Results:
        with self._reading(), self._turn:
            return self._client._run(self._read(reads))

    def _run(self, body: Callable[["Transaction"], T]) -> T:
        references, threads = sys.getrefcount(self), Threads()
        try:
            value = body(self)
        except Exception:
            self._stop_if_doomed()
            raise
        finally:
            self._close()
        is_busy, deadline = self._unanswered_reads > 0, time.monotonic() + GRACE_S
        # Threads are searched only if something still has this.
        while sys.getrefcount(self) > references and threads.is_any_busy_with(self):
            if time.monotonic() > deadline:
                is_busy = True
                break
            time.sleep(POLL_S)
        self._end(work_in(value), is_busy)
        return value
