"""One run of the body of `transact`, for both clients."""

import asyncio
import concurrent.futures
import inspect
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NoReturn, TypeVar

from ._calls import EXPIRED, Call, Cluster, Results
from ._json import Json
from ._outcomes import Aborted, Rejected
from ._stores import Op, Read

T = TypeVar("T")


class Interactive:
    """What an interactive transaction has read and means to write. The servers keep nothing."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._snapshot: str | None = None
        self._reads: list[Read[Any]] = []
        self._ops: list[Op] = []
        self._options: dict[str, Json] = {}
        self._doomed = self._has_ended = False
        self._lock, self._unanswered_reads = threading.Lock(), 0

    def write(self, *ops: Op) -> None:
        """Nothing is sent until the commit, so this transaction's own reads do not see them."""
        with self._lock:
            if self._has_ended:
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

    def _is_in(self, frame: object) -> bool:
        return inspect.isframe(frame) and any(it is self for it in frame.f_locals.values())

    def _end(self, value: T, has_stray_task: bool = False) -> T:
        """Takes the body's value. Refuses a body that has more to do, since that may write."""
        futures = asyncio.Future, concurrent.futures.Future
        is_pending = isinstance(value, futures) and not value.done()
        with self._lock:
            self._has_ended = True
            if has_stray_task or self._unanswered_reads or is_pending:
                raise RuntimeError(
                    "the body returned before its work had ended, so nothing was written"
                )
        frame = getattr(value, "gi_frame", None) or getattr(value, "ag_frame", None)
        if not self._is_in(frame) and not inspect.iscoroutine(value):
            return value
        if inspect.iscoroutine(value):
            value.close()
        raise TypeError(
            "the body returned a coroutine or generator that has not run, so nothing was written"
        )

    def _commit(self, id: str | None) -> Call[bool]:
        """Returns whether there was anything to commit."""
        # The body may have caught the abort, and gone on without the answer.
        if self._doomed:
            self._stop()
        if self._ops:
            # The cluster takes the same content for a resend, and tells both calls "committed".
            # No two reads get the same snapshot, so with one this run's content is its own.
            if id is not None and self._snapshot is None:
                yield from self._read([])
            basis = {"snapshot": self._snapshot, "reads": [read.json for read in self._reads]}
            try:
                yield from self._cluster.commit_once(self._ops, {**basis, **self._options}, id)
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
