"""Lets a crowd of calls begin a few at a time, so that each is answered before its timeout.

A call that waits for a shard that is away must not keep its place, or it would hold up calls that
have no need of that shard. But time alone cannot tell such a call from one that is slow because the
client or the cluster is overloaded, and then more calls would only make it worse. So an old call
gives up its place only if a much later one has been answered, or if nothing at all has been while
this process had time to spare.
"""

import asyncio
import concurrent.futures
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from itertools import takewhile
from typing import TypeAlias

# It is done when its call may begin.
Ticket: TypeAlias = "concurrent.futures.Future[None] | asyncio.Future[None]"

# A process whose timer is later than this is short of CPU.
PUNCTUAL = 0.02


class Window:
    """`stuck` is how old a call must be to lose its place. `later` sets a timer."""

    def __init__(
        self, size: int, stuck: float, later: Callable[[float, Callable[[], None]], object]
    ) -> None:
        self.size, self._stuck, self._later = size, stuck, later
        self._lock = threading.Lock()
        self._waiting: deque[Ticket] = deque()
        # When each began, oldest first.
        self._counted: dict[Ticket, float] = {}
        self._last_answer = self._latest_answered_began = -math.inf
        self._watching_since: float | None = None

    def __len__(self) -> int:
        return len(self._counted)

    def enter(self, ticket: Ticket) -> None:
        with self._lock:
            self._waiting.append(ticket)
            self._admit()

    def leave(self, ticket: Ticket, is_answered: bool) -> None:
        """Every ticket must leave, even one that is still waiting."""
        with self._lock:
            ticket.cancel()
            began = self._counted.pop(ticket, -math.inf)
            if is_answered:
                self._last_answer = time.monotonic()
                self._latest_answered_began = max(self._latest_answered_began, began)
            self._admit()

    def _admit(self) -> None:
        while self._waiting and len(self._counted) < self.size:
            if not (ticket := self._waiting.popleft()).done():
                self._counted[ticket] = time.monotonic()
                ticket.set_result(None)
        if self._waiting and self._watching_since is None:
            # If no thread can start, the next call tries again. This one may have committed.
            with suppress(RuntimeError):
                now = time.monotonic()
                self._later(self._stuck, self._review)
                self._watching_since = now

    def _review(self) -> None:
        with self._lock:
            since, self._watching_since = self._watching_since, None
            assert since is not None
            is_idle = (
                self._last_answer < since and time.monotonic() < since + self._stuck + PUNCTUAL
            )
            limit = since if is_idle else self._latest_answered_began - self._stuck
            for ticket, _ in list(takewhile(lambda it: it[1] <= limit, self._counted.items())):
                del self._counted[ticket]
            self._admit()
