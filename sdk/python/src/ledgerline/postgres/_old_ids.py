"""Which rows of `ledgerline_ids` may go. One that goes too soon makes a resend raise `Lost`."""

import logging
import re
import uuid
from typing import Any, NamedTuple

import psycopg

from .._calls import EXPIRED
from .._ids import _new_id_at, date_ms_of
from .._outcomes import Aborted, Error, OutcomeUnknown, Unresolvable
from .._sync import Client

log = logging.getLogger("ledgerline.postgres")

DEFAULT_RETENTION_S = 86_400
ROWS_AT_ONCE = 5_000
PRUNE = """DELETE FROM ledgerline_ids WHERE id IN
(SELECT id FROM ledgerline_ids WHERE id < %s ORDER BY id LIMIT %s FOR UPDATE SKIP LOCKED)"""
# Clusters may share a database, and a row does not say whose it is. So the table's comment has the
# longest retention that any resolver has been told of.
COMMENT = "Some cluster keeps outcomes for {} seconds."
GET_COMMENT = "SELECT coalesce(obj_description('ledgerline_ids'::regclass, 'pg_class'), '')"


class Horizon(NamedTuple):
    """By the cluster's date and setting. Ids as old as `expired_s` have no outcome any more."""

    now_ms: int
    retention_s: int
    expired_s: int


def horizon(client: Client) -> Horizon | None:
    """The setting is the least, since outcomes stay for longer after it is lowered.

    Lookups alone would not do: a restored cluster calls every id that it never saw expired.
    """
    try:
        retention_s = client._run(client._cluster.retention_s()) or DEFAULT_RETENTION_S
        now_ms, age_s = date_ms_of(client.new_id()), max(retention_s, DEFAULT_RETENTION_S)
        while 2_000 * age_s < now_ms:
            if has_expired(client, _new_id_at(now_ms - 1_000 * age_s)):
                return Horizon(now_ms, retention_s, age_s)
            age_s *= 2
    except Error as failure:
        log.warning("cannot ask Ledgerline: %s", failure)
    return None


def has_expired(client: Client, id: str) -> bool:
    try:
        client.lookup(id)
    except (Aborted, OutcomeUnknown) as answer:
        return isinstance(answer, Unresolvable) and answer.status == EXPIRED
    return False


def delete_some(database: psycopg.Connection[Any], horizon: Horizon) -> bool:
    """Deletes ids twice as old as any with an outcome. Returns whether there are more."""
    [(comment,)] = database.execute(GET_COMMENT).fetchall()
    noted = re.fullmatch(COMMENT.format("([0-9]{1,9})"), comment)
    longest_s = int(noted[1]) if noted else DEFAULT_RETENTION_S
    if horizon.retention_s > longest_s:
        text = COMMENT.format(int(horizon.retention_s))
        database.execute(f"COMMENT ON TABLE ledgerline_ids IS '{text}'")
    before_ms = max(0, horizon.now_ms - 2_000 * max(horizon.expired_s, longest_s))
    deleted = database.execute(PRUNE, [uuid.UUID(int=before_ms << 80), ROWS_AT_ONCE])
    return deleted.rowcount == ROWS_AT_ONCE
