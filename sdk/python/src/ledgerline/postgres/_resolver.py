"""Ends the prepared transactions that applications have left. It keeps nothing on disk."""

import logging
import math
import re
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, NoReturn

import psycopg
from psycopg.conninfo import conninfo_to_dict

from .._outcomes import Aborted, Committed, OutcomeUnknown, Unresolvable
from .._sync import Client
from ._connecting import connect
from ._old_ids import Horizon, delete_some, horizon
from ._protocol import GRACE_S, RESOLVERS_LOCK, complete, finish

log = logging.getLogger("ledgerline.postgres")

GID = re.compile(r"ledgerline:([0-9a-f]+):([!-~]*):([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})")
SWEEP_S, BUSY_SWEEP_S = 0.25, 0.02
# For a refusal, which only an operator can put right.
RETRY_S = 30.0
OVERDUE_S, REPORT_S, PRUNE_S = 5.0, 10.0, 60.0
QUESTIONS_AT_ONCE = 64
# For an answer of PostgreSQL.
PATIENCE_S = 3.0
# No statement may outlive a connection that was given up, as one would that awaits a dead standby.
# That need not be awaited: it has the prepared transaction, which would be ended again.
SETTINGS = "SET statement_timeout = '2500ms'; SET synchronous_commit = local"
# Text that is not valid in the connection's encoding would fail the whole query.
PREPARED = """SELECT gid, extract(epoch FROM now() - prepared)::float FROM pg_prepared_xacts
WHERE database = current_database() AND gid COLLATE "C" ~ '^ledgerline:[ -~]*$'"""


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
        # No later try could make sense of a malformed one.
        conninfo_to_dict(dsn)
        self._client, self._dsn = client, dsn
        self._doubts: dict[str, Doubt] = {}
        # Another cluster's questions never get an answer, and must hold up no others.
        self._askers: defaultdict[str, ThreadPoolExecutor] = defaultdict(
            lambda: ThreadPoolExecutor(QUESTIONS_AT_ONCE)
        )
        self._next_report = self._next_prune = -math.inf
        self._horizon: Future[Horizon | None] | None = None

    def run(self, on_ready: Callable[[], None]) -> NoReturn:
        last_failure, was_ready = None, False
        while True:
            try:
                with connect(self._dsn, "ledgerline resolver", patience_s=PATIENCE_S) as database:
                    set_up(database)
                    on_ready()
                    last_failure, was_ready = None, True
                    while True:
                        is_busy = self._sweep(database) | self._prune(database)
                        time.sleep(BUSY_SWEEP_S if is_busy else SWEEP_S)
            except (psycopg.Error, Unfit) as failure:
                if isinstance(failure, Unfit) and not was_ready:
                    raise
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
        except psycopg.Error as failure:
            if database.closed:
                raise
            doubt.obstacle, doubt.next_try = str(failure), time.monotonic() + SWEEP_S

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
        try:
            if (found := self._horizon.result()) and delete_some(database, found):
                return True
        except psycopg.Error as failure:
            log.warning("cannot delete old ids now: %s", failure)
        self._horizon, self._next_prune = None, time.monotonic() + PRUNE_S
        return False


def set_up(database: psycopg.Connection[Any]) -> None:
    def value_of(query: str) -> Any:
        return database.execute(query).fetchall()[0][0]

    database.execute(SETTINGS)
    if value_of("SHOW max_prepared_transactions") == "0":
        raise Unfit("max_prepared_transactions is 0. Set it to max_connections, and restart")
    is_unawaited = not value_of("SHOW synchronous_standby_names")
    if is_unawaited and value_of("SELECT count(*) FROM pg_stat_replication"):
        log.warning("no standby is synchronous, so a failover can lose the SQL of committed sales")
    # If another resolver makes it just then, this fails in one of several ways, and is tried again.
    if not value_of("SELECT to_regclass('ledgerline_ids')"):
        database.execute("CREATE TABLE IF NOT EXISTS ledgerline_ids (id uuid PRIMARY KEY)")
    database.execute(f"SELECT pg_advisory_lock_shared({RESOLVERS_LOCK})")
    # Whoever waits to lock that table, as VACUUM FULL does, may be waiting for this resolver.
    database.execute("SET lock_timeout = '100ms'")
