"""Which threads, and jobs of a thread pool, were started with a transaction and have not ended.

A transaction is new for each run, so only its body can have started them. A worker that is handed
one later is not counted: it may go on naming it long after its part is done.
"""

import gc
import sys
import threading
from collections.abc import Collection, Iterator
from concurrent.futures import thread as pools
from types import FrameType
from typing import Any

from ._values import reaches

# A thread that has told the body that it is done may need a moment more to end.
GRACE_S = 1.0
POLL_S = 0.001


def has_busy_thread(transaction: object, older: Collection[threading.Thread]) -> bool:
    """`older` are the threads that were there before the body."""
    started = {*threading.enumerate()}.difference(older)
    for work in [*started, *_open_jobs()]:
        for name, it in list(vars(work).items()):
            given = list(it.values()) if name in ("kwargs", "_kwargs") else [it]
            if any(reaches(each, transaction) for each in given):
                return True
    return False


def _open_jobs() -> Iterator[object]:
    # A pool has no public list of its jobs. A job passes from a queue to a worker's frame, so
    # they are searched in that order.
    # Only the plain dict beneath can be copied while another pool starts a thread.
    for queue in set(pools._threads_queues.data.copy().values()):  # type: ignore[attr-defined]
        for held in gc.get_referents(queue):
            yield from filter(_is_open_job, held[:] if isinstance(held, list) else [held])
    for top in sys._current_frames().values():
        # The body may itself be a pool's job, whose closure has come to name the transaction.
        # Under gevent, `get_ident` does not say which thread this is.
        frame: FrameType | None = None if top is sys._getframe() else top
        while frame:
            if frame.f_globals is vars(pools):
                yield from filter(_is_open_job, list(frame.f_locals.values()))
            frame = frame.f_back


def _is_open_job(it: Any) -> bool:
    return isinstance(it, pools._WorkItem) and not it.future.done()
