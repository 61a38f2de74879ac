"""PostgreSQL votes first, with PREPARE TRANSACTION. The id's outcome in Ledgerline decides both.

Each function yields what its calls return, and is given that back. For asyncio it is awaited in
between, so the rules are written once. sdk/go/postgres and Postgres.java have the same steps.
"""

import os
import uuid
from collections.abc import Callable, Generator, Sequence
from contextlib import suppress
from typing import Any, TypeAlias, TypeVar, cast
from weakref import WeakKeyDictionary

import psycopg
from psycopg import errors, sql
from psycopg.pq import TransactionStatus

from .._async import AsyncClient
from .._calls import EXPIRED, ID_REUSED
from .._ids import date_ms_of
from .._outcomes import Aborted, Committed, OutcomeUnknown, Rejected, Unavailable, Unresolvable
from .._stores import Op
from .._sync import Client
from ._guard import Guard

T = TypeVar("T")
Steps: TypeAlias = Generator[Any, Any, T]
AnyClient: TypeAlias = Client | AsyncClient
AnyConnection: TypeAlias = psycopg.Connection[Any] | psycopg.AsyncConnection[Any]

# The row keeps the SQL from taking effect twice. It waits for another call under the same id.
# A COMMIT by the body would run the cursor's query, which fails.
BEGIN = """SELECT set_config('ledgerline.role', current_setting('role'), true);
SELECT set_config('ledgerline.lock_timeout', current_setting('lock_timeout'), true);
SET LOCAL lock_timeout = '2s';
INSERT INTO ledgerline_ids VALUES ({id});
SELECT set_config('lock_timeout', current_setting('ledgerline.lock_timeout'), true);
DECLARE ledgerline CURSOR WITH HOLD FOR SELECT current_setting('the body must not commit')"""
# This goes alone, so that no warning of a trigger is taken for one of PREPARE.
RUN_TRIGGERS = "SET CONSTRAINTS ALL IMMEDIATE"
# After an error that the body hid, PREPARE alone would roll back without a word. CLOSE fails then,
# and also if the body has ended the transaction.
# Only the role that prepares may finish, so the body's is given up, once its triggers have run.
# A synchronous standby must have flushed it, whatever the session's own commits wait for.
PREPARE = """CLOSE ledgerline;
SELECT set_config('role', current_setting('ledgerline.role'), false);
SELECT set_config('synchronous_commit', 'on', true)
WHERE current_setting('synchronous_commit') <> 'remote_apply';
SET LOCAL client_min_messages = warning;
PREPARE TRANSACTION {}"""
# An application has so long to commit by itself.
GRACE_S = 2
# Each resolver holds this advisory lock, shared, while it is connected.
RESOLVERS_LOCK = "hashtext('ledgerline resolver')"
UNATTENDED = f"""SELECT right(gid, 36),
abs(extract(epoch FROM clock_timestamp() - prepared)) > {GRACE_S}
FROM pg_prepared_xacts WHERE (SELECT pg_try_advisory_xact_lock({RESOLVERS_LOCK}))
AND database = current_database() AND right(gid, 36) ~ '^[-0-9a-f]+$' AND left(gid, -36) = {{}}"""
# For another session that is ending the same prepared transaction.
BUSY_TRIES = 200
PAUSE = "SELECT pg_sleep(0.005)"
# The cluster neither commits nor cancels an id that is three hours ahead, so its locks would stay.
MOST_AHEAD_MS = 2 * 3_600_000
# Nor one that has expired, as a slow clock's have. So a new id is looked up too, unless one that is
# at most this much older has passed.
TRUSTED_MS = 60_000
SLOW_CLOCK = "id: has expired as it was made, so this machine's clock is far behind"
_passed_ms: "WeakKeyDictionary[AnyClient, int]" = WeakKeyDictionary()


class Pending(Exception):
    """It has committed, but PostgreSQL does not show it yet. The resolver will see to that.

    Like `Lost`, this is not an `Error`, so that no handler of failures can take it for one.
    """

    def __init__(self, committed: Committed) -> None:
        super().__init__(committed)
        self.committed = committed

    def __str__(self) -> str:
        return f"transaction {self.committed.id} has committed, but not yet in PostgreSQL"


class Lost(Exception):
    """It has committed, and PostgreSQL lacks its part, as after an asynchronous failover."""

    def __init__(self, committed: Committed) -> None:
        super().__init__(committed)
        self.committed = committed

    def __str__(self) -> str:
        return f"transaction {self.committed.id} has committed, and PostgreSQL has lost its part"


def complete(steps: Steps[T]) -> T:
    """For blocking clients and connections, whose calls have their results already."""
    try:
        result = next(steps)
        while True:
            result = steps.send(result)
    except StopIteration as end:
        return cast(T, end.value)


def transaction(
    client: AnyClient,
    connections: tuple[AnyConnection, AnyConnection],
    body: Callable[[Any], Any],
    id: str | None,
    app: str | None,
) -> Steps[Committed]:
    app = app or os.environ.get("LEDGERLINE_APP", "")
    if any(it.info.transaction_status != TransactionStatus.IDLE for it in connections):
        raise psycopg.ProgrammingError("the connection is closed, or in a transaction already")
    if any(it.pgconn.pipeline_status for it in connections):
        raise psycopg.ProgrammingError("the connection is in a pipeline: begin that in the body")
    cluster = yield client._run(client._cluster.first_name())
    # Another cluster, or another application's token, would call any id cancelled.
    client = client._bound_to(cluster, app)
    # No resolver could end what was prepared under a wrong name.
    yield client._run(client._cluster.first_name())
    is_saved = id is not None
    id = str(uuid.UUID(id)) if id is not None else (yield from _new_id(client))
    gid = f"ledgerline:{cluster}:{app}:{id}"
    modes = [(it, it.autocommit) for it in connections]
    try:
        for connection in connections:
            yield connection.set_autocommit(True)
        earlier = (yield from _look_up(client, id)) if is_saved else None
        if (
            is_saved
            and not earlier
            and date_ms_of(id) > date_ms_of(client.new_id()) + MOST_AHEAD_MS
        ):
            raise Rejected(400, "id: is dated hours ahead of the cluster", "id")
        if not earlier:
            try:
                yield from _stand_in(client, connections[0], gid.removesuffix(id))
            except OutcomeUnknown as other:
                why = f"an earlier sale is prepared, and has no outcome yet: {other.detail}"
                # An earlier call may have sent a saved id.
                raise (OutcomeUnknown(id, why) if is_saved else Unavailable(why)) from other
        outcome = earlier or (yield from _decide(client, connections[0], body, id, gid))
        return (yield from _conclude(connections[1], gid, outcome))
    finally:
        for connection, autocommit in modes:
            with suppress(psycopg.Error):
                yield connection.set_autocommit(autocommit)


def _new_id(client: AnyClient) -> Steps[str]:
    id = client.new_id()
    if not 0 <= date_ms_of(id) - _passed_ms.get(client, -TRUSTED_MS) < TRUSTED_MS:
        try:
            yield from _look_up(client, id)
        except Unresolvable as refusal:
            why = SLOW_CLOCK if refusal.status == EXPIRED else refusal.detail
            raise Rejected(refusal.status, why, "id") from None
        except OutcomeUnknown as silence:
            raise Unavailable(silence.detail) from None
        _passed_ms[client] = date_ms_of(id)
    return id


def _look_up(client: AnyClient, id: str) -> Steps[Committed | Aborted | None]:
    try:
        return cast(Committed, (yield client.lookup(id)))
    except Aborted as abort:
        return abort
    except OutcomeUnknown as unknown:
        # Without an answer, the id may have expired.
        if not unknown._is_undecided:
            raise
        return None


def _stand_in(client: AnyClient, connection: AnyConnection, prefix: str) -> Steps[None]:
    """While no resolver is connected, waits for what is prepared, and ends it once it is overdue.

    Callers that waited for its rows instead could take every connection, and shut resolvers out.
    So if the cluster does not answer, this raises, and the sale must not begin.
    """
    awaited = yield from _unattended(connection, prefix)
    while not all(awaited.values()):
        yield connection.execute(PAUSE, prepare=False)
        found = yield from _unattended(connection, prefix)
        awaited = {id: found[id] for id in awaited if id in found}
    for id in awaited:
        # Only an operator could end it, and this sale may have no need of its rows.
        with suppress(Unresolvable, psycopg.Error):
            try:
                yield client.resolve(id)
                verb = "COMMIT"
            except Aborted:
                verb = "ROLLBACK"
            yield from finish(connection, prefix + id, verb)


def _unattended(connection: AnyConnection, prefix: str) -> Steps[dict[str, bool]]:
    """Whether each id that is prepared is overdue. Nothing, if a resolver is connected."""
    # The connection's own factories and encoding may make anything of rows.
    rows = (yield connection.execute(sql.SQL(UNATTENDED).format(prefix), prepare=False)).pgresult
    value = rows.get_value
    return {value(it, 0).decode(): value(it, 1) == b"t" for it in range(rows.ntuples)}


def _decide(
    client: AnyClient, connection: AnyConnection, body: Callable[[Any], Any], id: str, gid: str
) -> Steps[Committed | Aborted | Rejected]:
    """Anything but `Committed` says for good that this call's operations will never commit."""
    ops, rejection = (yield from _prepare(connection, body, id, gid)), None
    try:
        if ops is not None:
            try:
                return cast(Committed, (yield client.commit(*ops, id=id)))
            except Rejected as refusal:
                if refusal.status == ID_REUSED:
                    return refusal
                # It says nothing of other copies of the request.
                rejection = refusal
        return cast(Committed, (yield client.resolve(id)))
    except Aborted as abort:
        return rejection or abort


def _prepare(
    connection: AnyConnection, body: Callable[[Any], Any], id: str, gid: str
) -> Steps[Sequence[Op] | None]:
    """Returns the operations, or None if this call must not send them."""
    severities: list[str | None] = []

    def hear(notice: errors.Diagnostic) -> None:
        severities.append(notice.severity_nonlocalized)

    # psycopg then begins the transaction, at the connection's level of isolation.
    yield connection.set_autocommit(False)
    try:
        try:
            yield connection.execute(sql.SQL(BEGIN).format(id=id), prepare=False)
        except (errors.UniqueViolation, errors.LockNotAvailable):
            return None
        except errors.UndefinedTable as missing:
            raise errors.UndefinedTable(
                "there is no table ledgerline_ids, which the resolver makes. Start that: "
                "python -m ledgerline.postgres resolve DSN"
            ) from missing
        guard = Guard(connection)
        ops = yield from guard.run(body)
        guard.check()
        if not isinstance(ops, Sequence) or not all(isinstance(it, Op) for it in ops):
            raise TypeError("the body must return a list of operations")
        yield connection.execute(RUN_TRIGGERS, prepare=False)
        connection.add_notice_handler(hear)
        try:
            # Work that the body left running may have been refused meanwhile.
            guard.check()
            answers = yield connection.execute(sql.SQL(PREPARE).format(gid), prepare=False)
        finally:
            connection.remove_notice_handler(hear)
        while answers.nextset():
            pass
        # A wait for a synchronous standby that was cancelled ends with only a warning.
        is_prepared = answers.statusmessage == "PREPARE TRANSACTION" and "WARNING" not in severities
        return ops if is_prepared else None
    finally:
        with suppress(psycopg.Error):
            if connection.info.transaction_status != TransactionStatus.IDLE:
                yield connection.execute("ROLLBACK", prepare=False)
            yield connection.set_autocommit(True)


def _conclude(
    connection: AnyConnection, gid: str, outcome: Committed | Aborted | Rejected
) -> Steps[Committed]:
    if not isinstance(outcome, Committed):
        with suppress(psycopg.Error):
            yield from finish(connection, gid, "ROLLBACK")
        raise outcome
    try:
        if not (yield from finish(connection, gid, "COMMIT")):
            row = sql.SQL("SELECT FROM ledgerline_ids WHERE id = {}").format(outcome.id)
            if not (yield connection.execute(row, prepare=False)).rowcount:
                raise Lost(outcome)
    except psycopg.Error as failure:
        raise Pending(outcome) from failure
    return outcome


def finish(connection: AnyConnection, gid: str, verb: str) -> Steps[bool]:
    """Returns whether it found the prepared transaction. If not, another may have ended it."""
    statement = sql.SQL("{} PREPARED {}").format(sql.SQL(verb), gid)
    for _ in range(BUSY_TRIES):
        try:
            yield connection.execute(statement, prepare=False)
            return True
        except errors.UndefinedObject:
            return False
        except errors.ObjectNotInPrerequisiteState:
            yield connection.execute(PAUSE, prepare=False)
    raise psycopg.OperationalError(f"another session is still ending {gid}")
