"""Notices that a given coordinator has been removed, or that another cluster has its address."""

import asyncio
import math
import time
from collections.abc import Generator
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from ._connections import Local, this_process
from ._coordinators import Coordinators, ask_for_coordinators
from ._sends import Answer, Pending, Reply, Silence, Start, Step

# The least time between two questions to an address, and the longest that one lasts.
INTERVAL, LONGEST_QUESTION = 0.2, 1.0
# An address counts as silent for this long after a question that timed out was asked.
SILENT_FOR = 2.0
# Calls poll, since a question may belong to another event loop.
POLL = 0.005


@dataclass
class Question:
    asked: float = -math.inf
    # The client's at that time. If it has changed since, the answer is out of date.
    cluster: str = ""
    is_awaited: bool = True
    pending: "Pending | None" = None

    def reply(self) -> Reply | None:
        if not (self.pending and self.pending.done()):
            return None
        try:
            return self.pending.result()
        except (Exception, asyncio.CancelledError) as failure:
            return Silence(repr(failure))


class Lookout:
    def __init__(self, coordinators: Coordinators) -> None:
        self._known = coordinators
        self._last = Local(this_process, lambda: {it: Question() for it in coordinators.given})
        self._last_on_standby: Local[dict[str, Question]] = Local(this_process, dict)

    def ask_standby(self) -> Generator[Step, Any, None]:
        """Takes the answers that have come, and asks again. It holds up no call."""
        last = self._last_on_standby.get()
        for url in self._known.standby:
            earlier = last.get(url, Question())
            if isinstance(reply := earlier.reply(), Answer):
                last[url] = Question(earlier.asked)
                self._known.note_answer(url)
                with suppress(Exception):
                    self._known.learn(url, reply.body)
            if (now := time.monotonic()) - earlier.asked >= LONGEST_QUESTION:
                question = last[url] = Question(now)
                question.pending = yield Start(ask_for_coordinators(url, LONGEST_QUESTION))

    def check(self, wait: float) -> Generator[Step, Any, None]:
        """A question holds calls up for its first `wait` seconds, unless its address is silent."""
        last = self._last.get()
        for url, earlier in last.items():
            reply, now = self._hear(url, earlier), time.monotonic()
            if (age := now - earlier.asked) >= INTERVAL + (0 if reply else LONGEST_QUESTION):
                is_silent = isinstance(reply, Silence) and reply.timed_out and age < SILENT_FOR
                question = last[url] = Question(now, self._known.cluster, not is_silent)
                question.pending = yield Start(ask_for_coordinators(url, LONGEST_QUESTION))
        for url, question in last.copy().items():
            until = question.asked + (wait if question.is_awaited else 0)
            while not self._hear(url, question) and time.monotonic() < until:
                yield POLL

    def _hear(self, url: str, question: Question) -> Reply | None:
        if isinstance(reply := question.reply(), Answer):
            with suppress(Exception):
                if question.cluster == self._known.cluster != reply.body["cluster"]:
                    self._known.learn(url, reply.body)
        return reply
