"""One transaction over Ledgerline and your own PostgreSQL. It needs `ledgerline[postgres]`.

It is all-or-nothing, but **not isolated** across the two, and far slower than Ledgerline alone.
A resolver must run beside it: `python -m ledgerline.postgres resolve DSN`. See docs/postgres.md.
"""

import inspect
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing
from typing import Any, cast

from psycopg import AsyncConnection, Connection

from .._async import AsyncClient
from .._outcomes import Committed
from .._stores import Op
from .._sync import Client
from ._connecting import connect
from ._guard import sole_use_of
from ._protocol import Lost, Pending, Steps, complete, transaction

__all__ = ["Lost", "Pending", "connect", "transact", "transact_async"]


def transact(
    client: Client,
    connection: Connection[Any],
    body: Callable[[Connection[Any]], Sequence[Op]],
    id: str | None = None,
    *,
    app: str | None = None,
    finisher: Connection[Any] | None = None,
) -> Committed:
    """`body` runs your SQL on `connection`, and returns the operations. Both commit, or neither.

    It makes one try, and raises as `Client.commit` does. An error of the body or of psycopg means
    that this call changed nothing. `Pending` and `Lost` mean that it has committed. A body that
    tries to end the transaction fails, but it may use savepoints. It is given a copy of the
    connection, which takes no SQL once the body has ended.

    With an `id`, saved beforehand, it takes effect at most once however often it is called. `app`
    is the token's application, by default LEDGERLINE_APP. Behind a pooler, `finisher` must be a
    connection from another pool.
    """
    if inspect.iscoroutinefunction(body) or any(
        isinstance(it, AsyncClient | AsyncConnection) for it in (client, connection, finisher)
    ):
        raise TypeError("nothing would await this body, client or connection: use transact_async")
    with sole_use_of(connection):
        return complete(transaction(client, (connection, finisher or connection), body, id, app))


async def transact_async(
    client: AsyncClient,
    connection: AsyncConnection[Any],
    body: Callable[[AsyncConnection[Any]], Awaitable[Sequence[Op]]],
    id: str | None = None,
    *,
    app: str | None = None,
    finisher: AsyncConnection[Any] | None = None,
) -> Committed:
    """`transact`, for asyncio. One that is cancelled may still take effect."""
    with sole_use_of(connection):
        steps = transaction(client, (connection, finisher or connection), body, id, app)
        return await _complete(steps)


async def _complete(steps: Steps[Committed]) -> Committed:
    with closing(steps):
        try:
            step = next(steps)
            while True:
                try:
                    result = await step
                except BaseException as failure:
                    step = steps.throw(failure)
                else:
                    step = steps.send(result)
        except StopIteration as end:
            return cast(Committed, end.value)
