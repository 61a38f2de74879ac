"""Keeps a body's SQL inside its transaction. Outside, it could commit without the sale.

PostgreSQL cannot refuse a ROLLBACK, and behind a pooler no setting outlasts one. So the rule is
kept in `Connection.wait`, through which psycopg does all its I/O, for any cursor, under the lock.
"""

import copy
import inspect
from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager
from typing import Any, NoReturn

import psycopg
from psycopg import sql
from psycopg.pq import TransactionStatus

from ._scanner import ends_a_transaction

ENDED = "the body must not commit or roll back, except to a savepoint"
LATE = "the body has ended, so its connection takes no more SQL"
_in_use: dict[int, object] = {}


@contextmanager
def sole_use_of(connection: Any) -> Iterator[None]:
    """Of two sales on one connection, either could end the transaction that the other is in."""
    key = id(inspect.unwrap(connection))
    if _in_use.setdefault(key, mine := object()) is not mine:
        raise psycopg.ProgrammingError("the connection is in a transaction already")
    try:
        yield
    finally:
        del _in_use[key]


class Guard:
    def __init__(self, connection: Any) -> None:
        # A tracer's proxy can be neither copied nor guarded.
        self._connection: Any = inspect.unwrap(connection)
        self._unguarded_wait = self._connection.wait
        self._has_ended, self._refusal = False, ""

    def run(self, body: Callable[[Any], Any]) -> Generator[Any, Any, Any]:
        """The body gets a copy of the connection, which stays guarded for good."""
        connection = self._connection
        # The body may know the connection by another name too.
        connection.wait = self._wait
        connection.commit = connection.rollback = lambda: self._refuse(ENDED)
        try:
            lent = copy.copy(connection)
            # It belongs to no pool, and need not be closed.
            lent._adapters, lent._pool = connection.adapters, None
            return (yield body(lent))
        finally:
            try:
                # What holds the lock, such as a COPY, cannot be stopped halfway.
                yield connection.lock.acquire()
                self._has_ended = True
                connection.lock.release()
            finally:
                self._has_ended = True
                del connection.wait, connection.commit, connection.rollback
            if not connection.closed and connection.pgconn.pipeline_status:
                # Only the work that began the pipeline could end it.
                self._refusal = "the body has left a pipeline open"
                connection.pgconn.finish()

    def check(self) -> None:
        """A body that hid a refusal takes its SQL for undone, or for done."""
        if self._refusal:
            self._refuse(self._refusal)

    def _refuse(self, why: str) -> NoReturn:
        self._refusal = self._refusal or why
        raise psycopg.ProgrammingError(why)

    def _wait(self, work: Any, *arguments: Any, **options: Any) -> Any:
        if self._has_ended:
            self._refuse(LATE)
        info = self._connection.info
        is_standard = info.parameter_status("standard_conforming_strings") != "off"
        if info.transaction_status == TransactionStatus.IDLE or ends_a_transaction(
            _text_of(work, info.encoding), is_standard
        ):
            self._refuse(ENDED)
        return self._unguarded_wait(work, *arguments, **options)


def _text_of(work: Any, encoding: str) -> str:
    """`work` is a cursor's generator that has not begun, so its locals are its arguments."""
    given = inspect.getgeneratorlocals(work) if inspect.isgenerator(work) else {}
    query = given.get("query", given.get("statement")) or ""
    if isinstance(query, bytes):
        return query.decode(encoding, "replace")
    if isinstance(query, sql.Composable):
        return query.as_string(given["self"])
    return query if isinstance(query, str) else sql.as_string(query, given["self"])
