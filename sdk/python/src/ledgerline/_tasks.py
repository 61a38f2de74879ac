"""Which asyncio tasks a body has started, and how they have ended."""

import asyncio
import gc
import sys
import weakref
from collections.abc import Sequence
from contextvars import Context, ContextVar
from typing import Any

from ._values import has_stopped_work_on

# A cancellation takes a turn of the loop to pass from a task to one that it waits for. Turns are
# counted, and not seconds, in which a task's own timeout could cancel it with its work undone.
TURNS = 50

_marks: ContextVar[tuple["weakref.ref[Any]", ...]] = ContextVar("ledgerline_marks", default=())
_started: ContextVar["weakref.ref[Started] | None"] = ContextVar("ledgerline_started", default=None)


class Started:
    """The tasks that this one starts from now on, and theirs. The loop forgets those that end."""

    def __init__(self) -> None:
        self.tasks: list[asyncio.Task[Any]] = []
        _started.set(weakref.ref(self))
        loop = asyncio.get_running_loop()
        # The program may have set a factory of its own since the last body.
        if not hasattr(factory := loop.get_task_factory(), "notes_tasks"):
            factory = _watching(factory)
            vars(factory)["notes_tasks"] = True
            loop.set_task_factory(factory)


def _watching(factory: Any) -> Any:
    # anyio knows an eager factory by its code, and calls the constructor in it directly.
    if sys.version_info >= (3, 12):
        if getattr(factory, "__code__", None) is asyncio.eager_task_factory.__code__:
            return asyncio.create_eager_task_factory(_noting(factory.__closure__[0].cell_contents))
    return _noting(factory or (lambda loop, work, **how: asyncio.Task(work, loop=loop, **how)))


def _noting(make: Any) -> Any:
    def make_and_note(*arguments: Any, **options: Any) -> Any:
        task = make(*arguments, **options)
        if (reference := _started.get()) and (started := reference()):
            started.tasks.append(task)
            if sys.version_info < (3, 11):
                _note_cancellation(task)
        return task

    return make_and_note


def _note_cancellation(task: Any) -> None:
    """`Task.cancelling` came with Python 3.11. A strong reference would make a cycle."""
    reference = weakref.ref(task)

    def cancel(*arguments: Any, **options: Any) -> bool:
        task: Any = reference()
        if is_cancelled := task is not None and type(task).cancel(task, *arguments, **options):
            task.is_cancelling = True
        return bool(is_cancelled)

    task.cancel = cancel


def mark_new_tasks(owner: object) -> None:
    """The tasks that this one starts from now on inherit the mark, and so do theirs."""
    _marks.set((*[it for it in _marks.get() if it() is not None], weakref.ref(owner)))


def is_marked(task: "asyncio.Task[Any]", owner: object) -> bool:
    # `Task.get_context` needs Python 3.12. Only a task that is written in Python has `_context`.
    parts = [*gc.get_referents(task), getattr(task, "_context", None)]
    return any(weakref.ref(owner) in it.get(_marks, ()) for it in parts if isinstance(it, Context))


def is_cancelling(task: "asyncio.Task[Any]") -> bool:
    if sys.version_info >= (3, 11):
        return task.cancelling() > 0
    return hasattr(task, "is_cancelling")


async def end_by_cancellation(tasks: Sequence["asyncio.Task[Any]"], timeout: float) -> bool:
    """Whether all were cancelled and have ended. It waits for those that are clearing up."""
    for _ in range(TURNS):
        await asyncio.sleep(0)
        if all(it.cancelled() or is_cancelling(it) for it in tasks):
            _, running = await asyncio.wait(tasks, timeout=timeout)
            return not running and all(
                it.cancelled() or (is_cancelling(it) and not it.exception()) for it in tasks
            )
    return False


def unseen_failure(task: "asyncio.Task[Any]", owner: object) -> BaseException | None:
    """The error that has ended a task which had the owner, if nobody has taken that error."""
    if not (task.done() and getattr(task, "_log_traceback", False)):
        return None
    error = task._exception
    return task.exception() if error and has_stopped_work_on(error, owner) else None
