"""docs/backup.md's recovery from a mass deletion, and its mirror in a real PostgreSQL."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

import mirror_to_postgres
from databases import connect, database
from harness import PATIENCE, ROOT, dev, eventually, orders, payments, running, seats
from ledgerline import Client, Rejected, Unresolvable


def ledgerline(cluster, *words):
    return subprocess.check_output(["ledgerline", *words], env=cluster.env, text=True)


def lines(text):
    return [json.loads(line) for line in text.splitlines()]


def sell(client, n):
    return client.commit(
        seats.put("gala", f"{n}\0'", "ann"),
        seats.delete("gala", f"{n - 5}\0'"),
        seats.add("gala", "sold", 1),
        payments.transfer("ann", "gala", 45),
        orders.put("ann", str(n), {"seat": n}),
        orders.patch("ann", "all", {str(n): {"paid": True}, str(n - 2): None}),
    )


def open_shop(client):
    client.commit(payments.open("ann", overdraft=True), payments.open("gala"))
    return [sell(client, n) for n in range(10)]


def test_a_mass_deletion_is_undone_as_the_manual_says(tmp_path):
    place = str(tmp_path / "archive")
    with dev(tmp_path / "old", "--archive", place) as old, Client(old.urls, timeout=PATIENCE) as it:
        sales = open_shop(it)
        it.commit(seats.set_timer("gala", "cart", payments.transfer("ann", "gala", 1), seconds=900))
        deletion = it.commit(*(orders.delete("ann", str(n)) for n in range(10)))
        later = sell(it, 10)
        *_, good, bad, _ = lines(ledgerline(old, "changes", "--after", sales[0].timestamp))
        assert bad["id"] == deletion.id
        ledgerline(old, "backup", "--to", place)
    restoring = ["--restore-from", place, "--at", good["timestamp"]]
    with dev(tmp_path / "new", *restoring) as new, Client(new.urls, timeout=PATIENCE) as it:
        keys = {row["key"] for row in lines(ledgerline(new, "export", "orders"))}
        assert keys == {"all", *map(str, range(10))}
        assert it.resolve(sales[3].id) == sales[3]
        with pytest.raises(Unresolvable, match="no longer known"):
            it.resolve(later.id)
        it.commit(seats.cancel_timer("gala", "cart"))
    undone = lines((tmp_path / "new/undone.jsonl").read_text())
    assert [it["id"] for it in undone] == [deletion.id, later.id]


@pytest.fixture
def postgres():
    with database() as it, connect(it.dsn) as db:
        yield f"host=127.0.0.1 port={it.port} user=test dbname=postgres", db


def test_the_mirror_applies_each_change_once_though_it_is_killed(cluster, client, postgres):
    address, db = postgres
    command = [sys.executable, ROOT / "sdk/python/examples/mirror_to_postgres.py", address]
    sales, stop = open_shop(client), []

    def keep_selling():
        while not stop:
            sales.append(sell(client, len(sales)))

    def mirrored():
        if not db.execute("SELECT to_regclass('mirrored')").fetchone()[0]:
            return 0
        sold, paid, rows = db.execute(
            """SELECT (SELECT value::int FROM seats WHERE key = 'sold'),
            (SELECT balance FROM payments WHERE account = 'gala'), (SELECT count(*) FROM orders)"""
        ).fetchone()
        assert (paid, rows) == ((45 * sold, sold + 1) if sold else (None, 0))
        return sold or 0

    with ThreadPoolExecutor() as pool:
        selling = pool.submit(keep_selling)
        try:
            for victims in [[], [cluster.leader("decision-0")], []]:
                with running(command, env=cluster.env) as mirror:
                    cluster.kill(*victims)
                    goal = len(sales) + 20
                    eventually("the mirror to advance", lambda goal=goal: mirrored() > goal)
                    mirror.kill()
        finally:
            stop.append(True)
        selling.result()
    with running(command, env=cluster.env):
        eventually("the mirror to catch up", lambda: mirrored() == len(sales))
    bodies = {it["key"]: it["body"] for it in client.scan(orders.rows())}
    assert dict(db.execute("SELECT key, body FROM orders")) == bodies
    assert db.execute("SELECT count(*) FROM seats").fetchone() == (6,)


def test_the_mirror_takes_any_text_or_refuses_the_database(cluster, client, postgres):
    def mirror_in(encoding):
        name = encoding.lower()
        postgres[1].execute(f"CREATE DATABASE {name} ENCODING '{encoding}' TEMPLATE template0")
        script = ROOT / "sdk/python/examples/mirror_to_postgres.py"
        return [sys.executable, script, f"{postgres[0]} dbname={name}"]

    def report():
        if db.execute("SELECT to_regclass('mirrored')").fetchone()[0]:
            return db.execute("SELECT body->>'name', body->>'note' FROM orders").fetchall()

    options = {"env": cluster.env, "capture_output": True, "text": True, "timeout": PATIENCE}
    assert "Use one in UTF8" in subprocess.run(mirror_in("WIN1252"), **options).stderr
    client.commit(orders.put("ann", "1", {"name": "Łucja", "\0": ["\0"]}))
    command = mirror_in("SQL_ASCII")
    db = psycopg.connect(command[-1], autocommit=True, client_encoding="utf8")
    with db, running(command, env=cluster.env):
        eventually("the copy", report)
        client.commit(orders.patch("ann", "1", {"note": "aisle\0"}))
        eventually("the patch", lambda: report() == [("Łucja", "aisle\u2400")])


@pytest.mark.parametrize("harm", ["DELETE FROM mirrored", "DROP TABLE seats"])
def test_the_mirror_refuses_tables_that_do_not_go_with_its_cursor(cluster, client, postgres, harm):
    address, db = postgres
    client.commit(seats.put("gala", "1", "ann"))
    db.execute(mirror_to_postgres.TABLES)
    mirror_to_postgres.copy(db, client)
    db.execute(harm)
    command = [sys.executable, ROOT / "sdk/python/examples/mirror_to_postgres.py", address]
    options = {"env": cluster.env, "capture_output": True, "text": True, "timeout": PATIENCE}
    # The first refusal must leave nothing that lets the second run.
    for _ in range(2):
        assert "Drop seats, payments, orders" in subprocess.run(command, **options).stderr


@pytest.mark.parametrize(
    "tables",
    [
        "CREATE TABLE orders (id int, buyer text); INSERT INTO orders VALUES (1, 'ada')",
        "CREATE TABLE payments (account text PRIMARY KEY, balance bigint)",
        "CREATE TABLE orders (id int); INSERT INTO orders VALUES (1); " + mirror_to_postgres.TABLES,
    ],
    ids=["with rows", "of the same shape", "beside those of an earlier try"],
)
def test_the_mirror_leaves_an_applications_tables_alone(cluster, postgres, tables):
    address, db = postgres
    db.execute(tables)
    listing = "SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1"
    before = db.execute(listing).fetchall()
    command = [sys.executable, ROOT / "sdk/python/examples/mirror_to_postgres.py", address]
    options = {"env": cluster.env, "capture_output": True, "text": True, "timeout": PATIENCE}
    said = subprocess.run(command, **options).stderr
    assert "is not the mirror's" in said and "drop" not in said.lower()
    assert db.execute(listing).fetchall() == before


def test_the_mirror_takes_a_schema_of_its_own_ahead_of_the_applications(client, postgres):
    _, db = postgres
    client.commit(orders.put("ann", "1", {}))
    db.execute(
        'CREATE TABLE orders (id int); CREATE SCHEMA "Copy"; SET search_path = "Copy", public'
    )
    mirror_to_postgres.make_tables(db)
    mirror_to_postgres.copy(db, client)
    counts = 'SELECT (SELECT count(*) FROM "Copy".orders), (SELECT count(*) FROM public.orders)'
    assert db.execute(counts).fetchone() == (1, 0)


def test_two_mirrors_that_share_a_session_apply_a_transfer_once(client, postgres, monkeypatch):
    """As behind a pooler. The second has fetched the same page when the first applies it."""
    _, db = postgres
    client.commit(payments.open("ann", overdraft=True), payments.open("gala"))
    db.execute(mirror_to_postgres.TABLES)
    through, changes = mirror_to_postgres.copy(db, client), client.changes
    client.commit(payments.transfer("ann", "gala", 45))

    def up_to_the_transfer(*arguments, **options):
        for page in changes(*arguments, **options):
            yield page
            if page.transactions:
                return

    monkeypatch.setattr(client, "changes", up_to_the_transfer)
    for _ in range(2):
        mirror_to_postgres.follow(db, client, through)
    assert dict(db.execute("SELECT * FROM payments")) == {"ann": -45, "gala": 45}


def test_the_mirrors_of_two_databases_have_different_pins(client, postgres, monkeypatch):
    names, pin = [], client.pin
    monkeypatch.setattr(client, "pin", lambda it, **terms: names.append(it) or pin(it, **terms))
    for name in ("postgres", "template1"):
        with psycopg.connect(f"{postgres[0]} dbname={name}") as db:
            db.execute(mirror_to_postgres.TABLES)
            mirror_to_postgres.copy(db, client)
    assert len(set(names)) == 2


def test_the_mirrors_first_copy_outlasts_an_outage(cluster, client, postgres, monkeypatch):
    client.commit(seats.put("gala", "1", "ann"))
    _, db = postgres
    db.execute(mirror_to_postgres.TABLES)
    with Client(cluster.urls, timeout=3) as hasty, ExitStack() as outage:
        outage.enter_context(cluster.paused("seats-0a", "seats-0b", "seats-0c"))
        # The outage ends when the mirror reports it.
        monkeypatch.setattr(
            mirror_to_postgres, "print", lambda *_, **__: outage.close(), raising=False
        )
        mirror_to_postgres.copy(db, hasty)
    assert db.execute("SELECT value FROM seats").fetchall() == [("ann",)]


def test_a_ledgers_entries_refuse_the_cursor_of_a_restore_with_later_terms(cluster, tmp_path):
    ledgerline(cluster, "backup", "--to", tmp_path / "archive")
    with (
        dev(tmp_path / "new", "--restore-from", tmp_path / "archive") as new,
        Client(new.urls, timeout=PATIENCE) as client,
    ):
        ours = open_shop(client)[0].timestamp
        assert len(client.read(payments.entries("gala", after=ours)).items) == 9
        theirs = f"{int(ours, 16) + (1_000 << 40):016x}"
        with pytest.raises(Rejected) as refusal:
            client.read(payments.entries("gala", after=theirs))
        assert refusal.value.status == 410


def test_a_restored_replicas_runs_are_marked_as_its_own(cluster, client, tmp_path):
    open_shop(client)
    ledgerline(cluster, "backup", "--to", tmp_path / "archive")
    ledgerline(cluster, "restore", "--from", tmp_path / "archive", "--dir", tmp_path / "new")

    def marks():
        runs = (tmp_path / "new/data").glob("payments-*/*/run-*")
        return {(it.parent, int(it.name.removeprefix("run-")) // 10**12) for it in runs}

    restored = marks()
    assert len({mark for _, mark in restored} - {0}) == len(restored) >= 3
    # A replica takes its own for its own: a copy that its log does not name is waste.
    with dev(tmp_path / "new", keeps_data=True):
        pass
    for directory, mark in restored:
        (directory / f"run-{mark * 10**12 + 9_999}").write_text("waste")
    with dev(tmp_path / "new"):
        assert not list((tmp_path / "new/data").glob("*/*/kept-*"))
