"""Which threads, and jobs of a thread pool, were started with a transaction and have not ended.

A transaction is new for each run, so only its body can have started them. A worker that is handed
one later is not counted: it may go on naming it long after its part is done.
"""

import itertools
import threading
import weakref
from concurrent.futures import thread as pools
from functools import cache
from typing import Any

from ._values import reaches

# A thread that has told the body that it is done may need a moment more to end.
GRACE_S = 1.0
POLL_S = 0.001

# A pool has no list of its jobs, and one that is on its way to an idle worker is in no queue and in
# no frame. So each is noted as it is made.
_numbers = itertools.count()
_jobs: "weakref.WeakValueDictionary[int, Any]" = weakref.WeakValueDictionary()


@cache
def _note_jobs() -> None:
    make = pools._WorkItem.__init__

    def make_and_note(job: Any, *arguments: Any, **options: Any) -> None:
        make(job, *arguments, **options)
        _jobs[next(_numbers)] = job

    pools._WorkItem.__init__ = make_and_note  # type: ignore[assignment, method-assign]


class Threads:
    """The threads and jobs that are started from now on."""

    def __init__(self) -> None:
        _note_jobs()
        self._older, self._first_job = threading.enumerate(), next(_numbers)

    def is_any_busy_with(self, transaction: object) -> bool:
        jobs = filter(None, map(_jobs.get, range(self._first_job, next(_numbers))))
        busy = {*threading.enumerate(), *(it for it in jobs if not it.future.done())}
        started = busy.difference(self._older)
        return any(reaches(it, transaction) for work in started for it in _given_to(work))


def _given_to(work: object) -> list[object]:
    fields = vars(work).copy()
    # From Python 3.14 a job keeps all three in one field.
    if isinstance(work, pools._WorkItem) and isinstance(task := fields.get("task"), tuple):
        fields = dict(zip(("fn", "args", "kwargs"), task, strict=False))
    named = fields.get("kwargs") or fields.get("_kwargs")
    listed = fields.get("_args")
    return [
        *fields.values(),
        *(named.values() if isinstance(named, dict) else ()),
        *(listed if isinstance(listed, list) else ()),
    ]
