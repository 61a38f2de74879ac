"""Keeps a body from ending its transaction, after which its SQL could commit without the sale.

PostgreSQL cannot refuse a ROLLBACK, and behind a pooler no setting outlasts one.
"""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any, NoReturn

import psycopg
from psycopg import sql

REFUSAL = "the body must not commit or roll back, except to a savepoint"
# To PostgreSQL all beyond ASCII is a letter, and a string keeps its escapes if it is continued.
LETTER = r"[^\x00-@\[-^`{-\x7f]"
TOKEN = re.compile(
    r"""--[^\r\n]*|/\*|[eE]'(?:[^'\\]|\\.|'(?:\s|--[^\r\n]*[\r\n])*')*'|'[^']*'|"[^"]*"|;"""
    rf"|\$(?:{LETTER}(?:{LETTER}|\d)*)?\$|{LETTER}(?:{LETTER}|[\d$])*",
    re.DOTALL | re.ASCII,
)
COMMENT_MARK = re.compile(r"/\*|\*/")
ENDING = re.compile(
    r"; (abort|commit|end|prepare transaction|rollback(?!( work| transaction)? to )) ", re.I
)
# Of the connections whose bodies are running. A body's cursor may outlive it.
_refusals: dict[Any, Callable[[], NoReturn]] = {}


def ends_a_transaction(query: str) -> bool:
    words, at = [";"], 0
    while token := TOKEN.search(query, at):
        text, at = token[0], token.end()
        if text == "/*":
            depth = 1
            while depth and (mark := COMMENT_MARK.search(query, at)):
                depth, at = depth + (1 if mark[0] == "/*" else -1), mark.end()
        elif text[0] == "$":
            at = max(at, query.find(text, at) + len(text))
        elif text[0] != "-" and text[-1] not in "'\"":
            words.append(text)
    return bool(ENDING.search(" ".join(words) + " "))


def _text_of(query: Any, cursor: Any) -> str:
    if isinstance(query, bytes):
        return query.decode(cursor.connection.info.encoding)
    if isinstance(query, sql.Composable):
        return query.as_string(cursor)
    return query if isinstance(query, str) else sql.as_string(query, cursor)


@cache
def _checking(cursor: type[Any]) -> type[Any]:
    def checked(name: str) -> Callable[..., Any]:
        def run(self: Any, *arguments: Any, **options: Any) -> Any:
            query = arguments[0] if arguments else options.get("query", options.get("statement"))
            refuse = _refusals.get(self.connection)
            if refuse and ends_a_transaction(_text_of(query, self)):
                refuse()
            return getattr(cursor, name)(self, *arguments, **options)

        return run

    methods = {name: checked(name) for name in ("execute", "executemany", "stream", "copy")}
    return type(cursor.__name__, (cursor,), methods)


@contextmanager
def guarded(connection: Any) -> Iterator[None]:
    """Raises at its end too, since a body that hid the refusal takes its SQL for undone."""
    was_refused, factory = False, connection.cursor_factory

    def refuse() -> NoReturn:
        nonlocal was_refused
        was_refused = True
        raise psycopg.ProgrammingError(REFUSAL)

    # The body may know the connection by another name, so no wrapper would do.
    connection.cursor_factory = _checking(factory)
    connection.commit = connection.rollback = _refusals[connection] = refuse
    try:
        yield
    finally:
        connection.cursor_factory = factory
        del connection.commit, connection.rollback, _refusals[connection]
    if was_refused:
        refuse()
