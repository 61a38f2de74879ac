"""Ends the prepared transactions that applications have left. It keeps nothing on disk."""

import logging
import math
import re
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, NoReturn

import psycopg
from psycopg.conninfo import conninfo_to_dict

from .._calls import EXPIRED
from .._ids import _new_id_at, date_ms_of
from .._outcomes import Aborted, Committed, Error, OutcomeUnknown, Unresolvable
from .._sync import Client
from ._protocol import complete, finish

log = logging.getLogger("ledgerline.postgres")

GID = re.compile(r"ledgerline:([0-9a-f]+):([!-~]*):([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})")
# An application has so long to commit by itself.
GRACE_S = 2.0
SWEEP_S, BUSY_SWEEP_S = 0.25, 0.02
# For a refusal, which only an operator can put right.
RETRY_S = 30.0
OVERDUE_S, REPORT_S, PRUNE_S = 5.0, 10.0, 60.0
QUESTIONS_AT_ONCE, ROWS_AT_ONCE = 64, 5_000
# The default retention. A restored cluster calls every id that it never saw expired, however young,
# so answers about younger ones say nothing of how long it keeps the others.
LEAST_RETENTION_MS = 86_400_000
# A machine that has lost power must not hold the connection for minutes.
CONNECTION: dict[str, Any] = {
    "target_session_attrs": "read-write",
    "connect_timeout": 2,
    "tcp_user_timeout": 3_000,
    "keepalives_idle": 1,
    "keepalives_interval": 1,
    "application_name": "ledgerline resolver",
}
PREPARED = """SELECT gid, extract(epoch FROM now() - prepared)::float FROM pg_prepared_xacts
WHERE database = current_database() AND starts_with(gid, 'ledgerline:')"""
PRUNE = """DELETE FROM ledgerline_ids WHERE id IN
(SELECT id FROM ledgerline_ids WHERE id < %s ORDER BY id LIMIT %s FOR UPDATE SKIP LOCKED)"""


class Unfit(Exception):
    """The database cannot take part."""


@dataclass
class Doubt:
    """One prepared transaction. Times are by this process's own clock."""

    prepared: float
    next_try: float
    question: "Future[Committed] | None" = None
    obstacle: str = "Ledgerline has not answered"


class Resolver:
    def __init__(self, client: Client, dsn: str) -> None:
        self._client = client
        self._options: dict[str, Any] = CONNECTION | conninfo_to_dict(dsn)
        self._doubts: dict[str, Doubt] = {}
        # Another cluster's questions never get an answer, and must hold up no others.
        self._askers: defaultdict[str, ThreadPoolExecutor] = defaultdict(
            lambda: ThreadPoolExecutor(QUESTIONS_AT_ONCE)
        )
        self._next_report = self._next_prune = -math.inf
        self._horizon: Future[uuid.UUID | None] | None = None

    def run(self, on_ready: Callable[[], None]) -> NoReturn:
        last_failure = None
        while True:
            try:
                with psycopg.connect(autocommit=True, **self._options) as database:
                    set_up(database)
                    on_ready()
                    last_failure = None
                    while True:
                        is_busy = self._sweep(database) | self._prune(database)
                        time.sleep(BUSY_SWEEP_S if is_busy else SWEEP_S)
            except psycopg.OperationalError as failure:
                if last_failure != str(failure):
                    log.warning("cannot use PostgreSQL, and will keep trying: %s", failure)
                last_failure = str(failure)
                time.sleep(SWEEP_S)

    def _sweep(self, database: psycopg.Connection[Any]) -> bool:
        """Returns whether it awaits an answer."""
        ages, now = database.execute(PREPARED).fetchall(), time.monotonic()
        doubts = {}
        for gid, age_s in ages:
            prepared = now - max(age_s, 0)
            doubts[gid] = self._doubts.get(gid) or Doubt(prepared, prepared + GRACE_S)
        self._doubts = doubts
        for gid, doubt in list(doubts.items()):
            if doubt.question is None and now >= doubt.next_try:
                self._ask(gid, doubt)
            elif doubt.question and doubt.question.done():
                question, doubt.question = doubt.question, None
                self._act(database, gid, question)
        self._report()
        return any(it.question and now - it.prepared < OVERDUE_S for it in doubts.values())

    def _ask(self, gid: str, doubt: Doubt) -> None:
        if not (parts := GID.fullmatch(gid)):
            doubt.obstacle, doubt.next_try = "no client makes such a name", math.inf
            return
        cluster, app, id = parts.groups()
        # Another cluster, or another application's token, would call any id cancelled.
        try:
            client = self._client._bound_to(cluster, app)
        except ValueError:
            doubt.obstacle, doubt.next_try = "it names no application", math.inf
            return
        doubt.question = self._askers[cluster].submit(client.resolve, id)

    def _act(
        self, database: psycopg.Connection[Any], gid: str, question: "Future[Committed]"
    ) -> None:
        doubt = self._doubts[gid]
        try:
            question.result()
            verb = "COMMIT"
        except Aborted:
            verb = "ROLLBACK"
        except OutcomeUnknown as unknown:
            # An outcome that has expired is never guessed.
            doubt.obstacle = unknown.detail
            if isinstance(unknown, Unresolvable):
                doubt.next_try = time.monotonic() + RETRY_S
            return
        try:
            if complete(finish(database, gid, verb)):
                log.info("%s PREPARED %r", verb, gid)
            del self._doubts[gid]
        except psycopg.errors.InsufficientPrivilege as refusal:
            doubt.obstacle = f"{refusal.diag.message_primary}: connect as the role that prepared it"
            doubt.next_try = time.monotonic() + RETRY_S

    def _report(self) -> None:
        now = time.monotonic()
        overdue = [it for it in self._doubts.items() if now - it[1].prepared > OVERDUE_S]
        if overdue and now >= self._next_report:
            self._next_report = now + REPORT_S
            overdue.sort(key=lambda it: it[1].prepared)
            log.warning("prepared transactions that are overdue: %d", len(overdue))
            for gid, doubt in overdue[:10]:
                log.warning("%r has waited %.0f s: %s", gid, now - doubt.prepared, doubt.obstacle)

    def _prune(self, database: psycopg.Connection[Any]) -> bool:
        """Deletes some of the ids that nobody can ask about. Returns whether there are more."""
        if self._horizon is None and time.monotonic() >= self._next_prune:
            self._horizon = self._askers[""].submit(horizon, self._client)
        if self._horizon is None or not self._horizon.done():
            return False
        before = self._horizon.result()
        try:
            if before and database.execute(PRUNE, [before, ROWS_AT_ONCE]).rowcount == ROWS_AT_ONCE:
                return True
        except (psycopg.errors.LockNotAvailable, psycopg.errors.InsufficientPrivilege) as failure:
            log.warning("cannot delete old ids now: %s", failure.diag.message_primary)
        self._horizon, self._next_prune = None, time.monotonic() + PRUNE_S
        return False


def set_up(database: psycopg.Connection[Any]) -> None:
    def value_of(query: str) -> Any:
        return database.execute(query).fetchall()[0][0]

    if value_of("SHOW max_prepared_transactions") == "0":
        raise Unfit("max_prepared_transactions is 0. Set it to max_connections, and restart")
    is_unawaited = not value_of("SHOW synchronous_standby_names") or value_of(
        "SHOW synchronous_commit"
    ) in ("off", "local")
    if is_unawaited and value_of("SELECT count(*) FROM pg_stat_replication"):
        log.warning("no standby is synchronous, so a failover can lose the SQL of committed sales")
    if not value_of("SELECT to_regclass('ledgerline_ids')"):
        try:
            database.execute("CREATE TABLE IF NOT EXISTS ledgerline_ids (id uuid PRIMARY KEY)")
        except psycopg.errors.UniqueViolation:
            log.info("another resolver has made the table of ids")
    # Whoever waits to lock that table, as VACUUM FULL does, may be waiting for this resolver.
    database.execute("SET lock_timeout = '100ms'")


def horizon(client: Client) -> uuid.UUID | None:
    """Ids below this are at least twice as old as one whose outcome the cluster has forgotten."""
    try:
        client.read_all()
        now_ms, age_ms = date_ms_of(client.new_id()), LEAST_RETENTION_MS
        while 2 * age_ms < now_ms:
            if has_expired(client, _new_id_at(now_ms - age_ms)):
                return uuid.UUID(int=now_ms - 2 * age_ms << 80)
            age_ms *= 2
    except Error as failure:
        log.warning("cannot ask Ledgerline: %s", failure)
    return None


def has_expired(client: Client, id: str) -> bool:
    try:
        client.lookup(id)
    except (Aborted, OutcomeUnknown) as answer:
        return isinstance(answer, Unresolvable) and answer.status == EXPIRED
    return False
