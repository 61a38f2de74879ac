"""One run of the body of `transact`, for both clients."""

import inspect
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NoReturn, TypeVar

from ._calls import EXPIRED, Call, Cluster, Results
from ._json import Json
from ._outcomes import Aborted, Rejected
from ._stores import Op, Read
from ._values import failure_of, has_not_run, is_unfinished

T = TypeVar("T")


class Interactive:
    """What an interactive transaction has read and means to write. The servers keep nothing."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._snapshot: str | None = None
        self._reads: list[Read[Any]] = []
        self._ops: list[Op] = []
        self._options: dict[str, Json] = {}
        self._doomed = self._has_ended = self._has_late_write = False
        self._lock, self._unanswered_reads = threading.Lock(), 0

    def write(self, *ops: Op) -> None:
        """Nothing is sent until the commit, so this transaction's own reads do not see them."""
        with self._lock:
            if self._has_ended:
                self._has_late_write = True
                raise RuntimeError("the transaction has ended, so this write would never be sent")
            self._ops += ops

    def put_conditions_first(self) -> None:
        """Lets the commit blame an operation that fails, even if a read is stale too.

        A buyer whose seat has just gone then hears so at once, and the body is not run again.
        Ask for this only if the body would write the same whatever it had read.
        """
        self._options["conditions_first"] = True

    @contextmanager
    def _reading(self) -> Iterator[None]:
        with self._lock:
            self._unanswered_reads += 1
        try:
            yield
        finally:
            with self._lock:
                self._unanswered_reads -= 1

    def _read(self, reads: Sequence[Read[Any]]) -> Call[Results]:
        try:
            results = yield from self._cluster.read(reads, self._snapshot)
        except Rejected as rejection:
            self._stop_after(rejection)
        if results.stale:
            self._stop()
        self._snapshot = results.snapshot
        self._reads += reads
        return results

    def _stop_if_doomed(self) -> None:
        """The body may have caught the conflict, or wrapped it, as a `TaskGroup` does."""
        if self._doomed:
            self._stop()

    def _close(self) -> None:
        """Any write from now on is refused, and so is the run."""
        with self._lock:
            self._has_ended = True

    def _end(
        self, work: Sequence[object], has_stray_work: bool, excused: Sequence[object] = ()
    ) -> None:
        """Refuses a body whose work has failed, or has more to do.

        `work` is what its value carries. `excused` are tasks that the body has cancelled.
        """
        with self._lock:
            self._has_ended = True
            has_stray_work = has_stray_work or self._unanswered_reads > 0
        if not (work or has_stray_work or self._has_late_write):
            return
        parts = [it for it in work if not any(it is task for task in excused)]
        if unrun := [it for it in parts if has_not_run(it, self)]:
            for it in filter(inspect.iscoroutine, unrun):
                if inspect.getcoroutinestate(it) == inspect.CORO_CREATED:
                    it.close()
            raise TypeError(
                "the body returned a coroutine or generator that has not run, "
                "so nothing was written"
            )
        if has_stray_work or self._has_late_write or any(map(is_unfinished, parts)):
            raise RuntimeError(
                "the body returned before its work had ended, so nothing was written"
            )
        for part in parts:
            if (failure := failure_of(part, self)) is not None:
                self._fail(failure)

    def _fail(self, failure: BaseException) -> NoReturn:
        self._stop_if_doomed()
        raise RuntimeError("the body's work failed, so nothing was written") from failure

    def _commit(self, id: str | None, link: dict[str, Json]) -> Call[bool]:
        """Returns whether there was anything to commit."""
        self._stop_if_doomed()
        if self._ops:
            # The cluster takes the same content for a resend, and tells both calls "committed".
            # No two reads get the same snapshot, so with one this run's content is its own.
            if id is not None and self._snapshot is None:
                yield from self._read([])
            basis = {"snapshot": self._snapshot, "reads": [read.json for read in self._reads]}
            try:
                yield from self._cluster.commit_once(self._ops, basis | self._options | link, id)
            except Rejected as rejection:
                self._stop_after(rejection)
        return bool(self._ops)

    def _stop_after(self, rejection: Rejected) -> NoReturn:
        if rejection.status == EXPIRED and rejection.field == "snapshot":
            self._stop()
        raise rejection

    def _stop(self) -> NoReturn:
        self._doomed = True
        raise Aborted(None, "conflict", None)
