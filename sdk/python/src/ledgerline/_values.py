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
from typing import Any, cast

FUTURES = asyncio.Future, concurrent.futures.Future
# A generator expression reaches a transaction through its frame, a helper and the helper's cell.
REACH = 6

_PLAIN = {str, int, float, bool, bytes, type(None)}
_COLLECTIONS = list, tuple, set, frozenset, deque, UserList, MappingView
_MAPS = dict, UserDict, types.MappingProxyType
_WRAPPERS = tuple, types.CellType, types.MethodType, Iterator


def parts_of(value: object) -> list[object]:
    """The value and all that it contains. Other objects stay closed: they may lead anywhere."""
    parts: dict[int, object] = {}
    unopened = [value]
    while unopened:
        it = unopened.pop()
        if type(it) not in _PLAIN and id(it) not in parts:
            parts[id(it)] = it
            unopened += _contents(it)
    return list(parts.values())


def _contents(it: Any) -> Iterable[object]:
    if isinstance(it, _COLLECTIONS):
        return cast(Iterable[object], it)
    if isinstance(it, _MAPS):
        return [*it, *it.values()]
    if isinstance(it, FUTURES):
        # Asking for the error would stop asyncio from reporting one that nobody has seen.
        has_result = it.done() and not it.cancelled() and getattr(it, "_exception", None) is None
        return [it.result()] if has_result else []
    if isinstance(it, types.SimpleNamespace):
        return vars(it).values()
    if dataclasses.is_dataclass(type(it)):
        return [getattr(it, field.name, None) for field in dataclasses.fields(it)]
    return []


def is_unfinished(part: object) -> bool:
    return isinstance(part, FUTURES) and not part.done()


def failure_of(part: object) -> BaseException | None:
    """An exception that the program has made or caught is a value like any other.

    One that has ended a task is a failure. `gather(..., return_exceptions=True)` returns those.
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
        if is_task and not has_gone_on:
            return part
    return None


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
