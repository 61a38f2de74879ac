"""The trace that commits belong to."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

WELL_FORMED = re.compile("00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}")
current: ContextVar[str | None] = ContextVar("traceparent", default=None)


@contextmanager
def traced(traceparent: str | None) -> Iterator[None]:
    """This thread's or task's commits within the block carry that W3C `traceparent`.

    One that is missing or malformed is ignored, so that a caller's header cannot fail a sale.
    """
    earlier = current.set(traceparent if WELL_FORMED.fullmatch(traceparent or "") else None)
    try:
        yield
    finally:
        current.reset(earlier)
