"""The work that a body's value carries: futures, coroutines and errors, alone or in containers."""

import asyncio
import concurrent.futures
import dataclasses
import dis
import functools
import gc
import inspect
import traceback
import types
from collections import UserDict, UserList, deque
from collections.abc import Iterable, Iterator, MappingView
from itertools import compress
from typing import Any

FUTURES = asyncio.Future, concurrent.futures.Future
# A generator expression reaches a transaction through its frame, a helper and the helper's cell.
REACH = 6

_PLAIN = {str, int, float, bool, bytes, type(None)}
_COLLECTIONS = list, tuple, set, frozenset, deque, UserList, MappingView
_CONTAINERS = *_COLLECTIONS, dict, UserDict, types.MappingProxyType, types.SimpleNamespace
_WORK = *FUTURES, BaseException, Iterator, types.CoroutineType, types.AsyncGeneratorType
_WRAPPERS = tuple, types.CellType, types.MethodType, Iterator


def work_in(value: object) -> list[object]:
    """The work that the value is or contains. Other objects stay closed: they may lead anywhere.

    The collector says what a container holds. That is quick, and runs no lazy field's query.
    """
    work: list[object] = []
    seen: dict[int, object] = {}
    level = [value]
    # The collector tracks nothing that is plain, such as a text or a dict of numbers.
    while level := list(filter(gc.is_tracked, level)):
        fresh = {key: it for it in level if (key := id(it)) not in seen}
        seen |= fresh
        parts, kinds = fresh.values(), list(map(type, fresh.values()))
        containers, works = set(filter(_is_container, {*kinds})), set(filter(_is_work, {*kinds}))
        level = gc.get_referents(*compress(parts, map(containers.__contains__, kinds)))
        for it in compress(parts, map(works.__contains__, kinds)) if works else ():
            work.append(it)
            level += _results(it)
    return work


def _is_container(kind: type) -> bool:
    return issubclass(kind, _CONTAINERS) or dataclasses.is_dataclass(kind)


def _is_work(kind: type) -> bool:
    return issubclass(kind, _WORK)


def _results(it: Any) -> Iterable[object]:
    # Asking for the error would stop asyncio from reporting one that nobody has seen.
    is_done = isinstance(it, FUTURES) and it.done() and not it.cancelled()
    return [it.result()] if is_done and getattr(it, "_exception", None) is None else []


def is_unfinished(part: object) -> bool:
    return isinstance(part, FUTURES) and not part.done()


def failure_of(part: object, transaction: object) -> BaseException | None:
    """An exception that the program has made or caught is a value like any other.

    One that has ended a task which had the transaction is a failure.
    `gather(..., return_exceptions=True)` returns those.
    """
    if isinstance(part, FUTURES) and part.done():
        return concurrent.futures.CancelledError() if part.cancelled() else part.exception()
    if isinstance(part, asyncio.CancelledError):
        return part
    if isinstance(part, BaseException) and part.__traceback__:
        frame = part.__traceback__.tb_frame
        is_task = frame.f_code.co_flags & inspect.CO_COROUTINE
        last = dis.opname[frame.f_code.co_code[frame.f_lasti]]
        has_gone_on = last.startswith(("RETURN", "YIELD", "RESUME")) or any(
            frame is running for running, _ in traceback.walk_stack(inspect.currentframe())
        )
        if is_task and not has_gone_on and has_stopped_work_on(part, transaction):
            return part
    return None


def has_stopped_work_on(error: BaseException, transaction: object) -> bool:
    """Whether a function that it ended had the transaction, or an object that has."""
    for frame, _ in traceback.walk_tb(error.__traceback__):
        held = list(frame.f_locals.values())
        fields = gc.get_referents(*[it for it in held if not inspect.ismodule(it)])
        # An object's fields may be in a dict.
        fields += gc.get_referents(*[it for it in fields if type(it) is dict])
        if any(it is transaction for it in fields) or reaches(frame, transaction):
            return True
    return False


def has_not_run(part: object, transaction: object) -> bool:
    """Whether it does its work only once it is awaited, or iterated with the transaction."""
    if inspect.iscoroutine(part):
        return part.cr_frame is not None
    is_lazy = isinstance(part, Iterator) or inspect.isasyncgen(part)
    return is_lazy and reaches(part, transaction)


def reaches(it: object, transaction: object, steps: int = REACH) -> bool:
    """Whether a function, an iterator or a frame has the transaction, itself or by a closure."""
    if it is transaction or steps == 0 or type(it) in _PLAIN:
        return it is transaction
    held: list[object] = []
    if inspect.isgenerator(it) or inspect.isasyncgen(it):
        held = [it.gi_frame if inspect.isgenerator(it) else it.ag_frame]
    elif inspect.isframe(it):
        held = list(it.f_locals.values())
    elif inspect.isfunction(it):
        held = [*(it.__closure__ or ()), *(it.__defaults__ or ())]
    elif isinstance(it, functools.partial):
        held = [it.func, *it.args, *it.keywords.values()]
    elif isinstance(it, _WRAPPERS):
        held = gc.get_referents(it)
    return any(reaches(each, transaction, steps - 1) for each in held)
