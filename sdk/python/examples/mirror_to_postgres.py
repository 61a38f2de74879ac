"""Keeps a copy of the seats, payments and orders in PostgreSQL, for SQL reports.

    pip install 'psycopg[binary]'
    LEDGERLINE_URLS=http://... python mirror_to_postgres.py postgresql://localhost/reports

Each page of changes is committed together with its cursor. So the tables are always as of one
instant, and each change is applied exactly once, however often this program is killed, and
however many copies of it run.
"""

import sys
import time
from collections.abc import Iterator
from typing import Any

import psycopg

from ledgerline import Client, Documents, Json, Kv, Ledger, Unavailable, dumps, loads
from ledgerline.postgres import connect

Connection = psycopg.Connection[Any]
STORES: list[Kv | Ledger | Documents] = [Kv("seats"), Ledger("payments"), Documents("orders")]
NAMES = [store.name for store in STORES]
PIN_S = 600
TABLES = """
CREATE TABLE IF NOT EXISTS seats (partition text, key text, value text, UNIQUE (partition, key));
CREATE TABLE IF NOT EXISTS payments (account text PRIMARY KEY, balance bigint);
CREATE TABLE IF NOT EXISTS orders (partition text, key text, body json, UNIQUE (partition, key));
CREATE TABLE IF NOT EXISTS mirrored (through text)
"""
COLUMNS = {
    "seats": "partition text, key text, value text",
    "payments": "account text, balance bigint",
    "orders": "partition text, key text, body json",
    "mirrored": "through text",
}
COLUMNS_OF = """
SELECT string_agg(attname || ' ' || format_type(atttypid, NULL), ', ' ORDER BY attnum)
FROM pg_attribute WHERE attrelid = to_regclass(quote_ident(current_schema()) || '.' || %s)
AND attnum > 0 AND NOT attisdropped
"""
# A lock of the session would mean nothing behind a pooler.
TAKE_TURN = "SELECT pg_advisory_xact_lock(hashtext('ledgerline mirror'))"
PUT_SEAT = "INSERT INTO seats VALUES (%s, %s, %s) ON CONFLICT (partition, key) DO UPDATE SET "
PUT_ORDER = "INSERT INTO orders VALUES (%s, %s, %s) ON CONFLICT (partition, key) DO UPDATE SET "
AT = " WHERE partition = %s AND key = %s"


def text(value: object) -> str:
    """PostgreSQL's text cannot hold a NUL, so that and the backslash are escaped."""
    return str(value).replace("\\", "\\\\").replace("\0", "\\0")


def document(value: Json) -> Json:
    """One NUL would make every operator fail on its row, so the symbol U+2400 stands for it."""
    if isinstance(value, dict):
        return {document(name): document(it) for name, it in value.items()}
    if isinstance(value, list):
        return [document(it) for it in value]
    return value.replace("\0", "\u2400") if isinstance(value, str) else value


def merged(target: Json, patch: Json) -> Json:
    """RFC 7396."""
    if not isinstance(patch, dict):
        return patch
    old = target if isinstance(target, dict) else {}
    new = {name: merged(old.get(name), it) for name, it in patch.items() if it is not None}
    return {name: it for name, it in old.items() if name not in patch} | new


def apply(db: Connection, op: dict[str, Json]) -> None:
    place = [text(op.get("partition")), text(op.get("key"))]
    match op["op"]:
        case "kv.put":
            db.execute(PUT_SEAT + "value = excluded.value", [*place, text(op["value"])])
        case "kv.add":
            total = "value = seats.value::bigint + excluded.value::bigint"
            db.execute(PUT_SEAT + total, [*place, text(op["delta"])])
        case "kv.delete":
            db.execute("DELETE FROM seats" + AT, place)
        case "ledger.open":
            row = [text(op["account"]), op.get("balance", 0)]
            db.execute("INSERT INTO payments VALUES (%s, %s) ON CONFLICT DO NOTHING", row)
        case "ledger.transfer":
            move = "UPDATE payments SET balance = balance + %s WHERE account = %s"
            db.execute(move, [-op["amount"], text(op["from"])])
            db.execute(move, [op["amount"], text(op["to"])])
        case "doc.put":
            db.execute(PUT_ORDER + "body = excluded.body", [*place, dumps(document(op["body"]))])
        case "doc.patch":
            old = db.execute("SELECT body::text FROM orders" + AT, place).fetchone()
            body = merged(old and loads(old[0].encode()), document(op["body"]))
            apply(db, op | {"op": "doc.put", "body": body})
        case "doc.delete":
            db.execute("DELETE FROM orders" + AT, place)


def rows(
    client: Client, store: Kv | Ledger | Documents, snapshot: str
) -> Iterator[dict[str, Json]]:
    """A copy can take hours, so it goes on from its last page after an outage."""
    after = None
    while True:
        try:
            page = client.read(store.rows(after=after, limit=1_000), snapshot=snapshot)
        except Unavailable as failure:
            print(f"{failure}. Trying again.", file=sys.stderr)
            continue
        yield from page.items
        if (after := page.next) is None:
            return


def copy(db: Connection, client: Client) -> str:
    """Fills the empty tables, and returns the instant that they are of."""
    # Old rows would stay among the copy's, and an account's old balance would be kept.
    if any(db.execute(f"SELECT 1 FROM {name} LIMIT 1").fetchone() for name in NAMES):
        sys.exit(f"The tables have rows, but no cursor. Drop {', '.join(NAMES)} and mirrored.")
    # Reading the feed has the cluster keep it from now on.
    next(client.changes("now", stores=NAMES))
    # Each database has a pin of its own, which the next try releases if this one is killed.
    server = db.execute("SELECT md5(pg_postmaster_start_time() || current_database())").fetchall()
    pin = f"mirror-{server[0][0]}"
    client.unpin(pin)
    snapshot, pinned = client.pin(pin, seconds=PIN_S), time.monotonic()
    for store, op in zip(STORES, ["kv.put", "ledger.open", "doc.put"], strict=True):
        for row in rows(client, store, snapshot):
            apply(db, row | {"op": op})
            if time.monotonic() > pinned + PIN_S / 2:
                client.pin(pin, seconds=PIN_S, snapshot=snapshot)
                pinned = time.monotonic()
    client.unpin(pin)
    db.execute("INSERT INTO mirrored VALUES (%s)", [snapshot])
    return snapshot


def make_tables(db: Connection) -> None:
    found = {it: db.execute(COLUMNS_OF, [it]).fetchall()[0][0] for it in COLUMNS}
    for name, columns in found.items():
        # All four are made together. A report may have added columns since.
        if columns and not (found["mirrored"] and f"{columns},".startswith(f"{COLUMNS[name]},")):
            sys.exit(f"Table {name} is not the mirror's. Give it a database or schema of its own.")
    lacks = [name for name, columns in found.items() if not columns]
    # A table that is made anew would lack every row from before the cursor.
    if lacks and "mirrored" not in lacks and db.execute("SELECT FROM mirrored").rowcount:
        sys.exit(f"There is a cursor, but no table {lacks[0]}. Drop {', '.join(COLUMNS)}.")
    db.execute(TABLES)


def cursor(db: Connection) -> str | None:
    """Until this transaction ends, no other mirror moves it."""
    db.execute(TAKE_TURN)
    saved = db.execute("SELECT through FROM mirrored").fetchone()
    return saved[0] if saved else None


def follow(db: Connection, client: Client, through: str) -> None:
    """Returns if another mirror has applied a page first."""
    for page in client.changes(through, stores=NAMES):
        with db.pipeline(), db.transaction():
            if cursor(db) != through:
                return
            for transaction in page.transactions:
                for op in transaction.ops:
                    apply(db, op)
            db.execute("UPDATE mirrored SET through = %s", [page.through])
        through = page.through


def mirror(db: Connection, client: Client) -> None:
    encoding = db.info.parameter_status("server_encoding")
    if encoding not in ("UTF8", "SQL_ASCII"):
        sys.exit(f"The database is in {encoding}, which cannot hold all text. Use one in UTF8.")
    # Under a stricter level, the cursor would be read as it was before the wait for the turn.
    db.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
    with db.transaction():
        db.execute(TAKE_TURN)
        make_tables(db)
    while True:
        with db.pipeline(), db.transaction():
            through = cursor(db) or copy(db, client)
        try:
            follow(db, client, through)
        except Unavailable as failure:
            print(f"{failure}. Trying again.", file=sys.stderr)


if __name__ == "__main__":
    with connect(sys.argv[1], "ledgerline mirror") as connection, Client() as ledgerline:
        mirror(connection, ledgerline)
