"""The resolver, and Python's blocking call. The conformance suite has the other rules."""

import asyncio
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import psycopg
import pytest

from databases import connect, database, resolver, resolver_command
from harness import BINARY, PATIENCE, ROOT, dev, eventually, seats
from ledgerline import ABSENT, Aborted, AsyncClient, Client, Rejected, postgres
from ledgerline._ids import _new_id_at

DAY_MS = 86_400_000


@pytest.fixture
def shop():
    with database() as it:
        it.run("CREATE TABLE orders (id text); CREATE TABLE ledgerline_ids (id uuid PRIMARY KEY)")
        yield it


def id_of_age(days):
    return _new_id_at(int(1000 * time.time() - days * DAY_MS))


def test_the_manuals_sale_runs_once_a_resolver_has(cluster):
    manual = (ROOT / "docs/postgres.md").read_text()
    [code] = re.findall(r"```python\n(.*?)```", manual, re.S)
    with database() as shop:
        shop.run("CREATE TABLE orders (id uuid, buyer text)")
        command = [resolver_command("")[0], "-c", code]
        options = {"env": cluster.env | {"DSN": shop.dsn}, "capture_output": True, "text": True}
        assert "which the resolver makes" in subprocess.run(command, **options).stderr
        with resolver(shop.dsn, cluster.env):
            subprocess.run(command, check=True, **options)
            assert "condition_failed" in subprocess.run(command, **options).stderr
        assert (shop.run("SELECT buyer FROM orders"), shop.prepared()) == (["ada"], [])


def test_the_connection_keeps_its_modes_and_its_own_transaction(client, shop):
    def body(connection):
        show = "SELECT current_setting('transaction_isolation'), current_setting('lock_timeout')"
        assert connection.execute(show).fetchall() == [("serializable", "7s")]
        return [seats.put("gala", "1", "ann", if_=ABSENT)]

    with psycopg.connect(shop.dsn) as connection:
        connection.execute("SET lock_timeout = '7s'")
        with pytest.raises(psycopg.ProgrammingError, match="in a transaction"):
            postgres.transact(client, connection, body)
        connection.commit()
        connection.isolation_level = psycopg.IsolationLevel.SERIALIZABLE
        postgres.transact(client, connection, body)
        with pytest.raises(Aborted):
            postgres.transact(client, connection, body)
        with pytest.raises(TypeError, match="list of operations"):
            postgres.transact(client, connection, lambda _: None)
        assert not connection.autocommit
    assert (shop.run("SELECT count(*) FROM ledgerline_ids"), shop.prepared()) == ([1], [])


def test_an_id_that_another_commit_takes_meanwhile_leaves_no_row(client, shop):
    def body(connection):
        connection.execute("INSERT INTO orders VALUES ('ann')")
        client.commit(seats.put("gala", "2", "bob"), id=id)
        return [seats.put("gala", "1", "ann")]

    id = client.new_id()
    with psycopg.connect(shop.dsn) as connection, pytest.raises(Rejected):
        postgres.transact(client, connection, body, id)
    assert (shop.run("SELECT * FROM orders"), shop.prepared()) == ([], [])


@pytest.mark.parametrize("piped", [0, 1])
def test_a_connection_in_a_pipeline_is_refused(client, shop, piped):
    def body(connection):
        with connection.pipeline():
            connection.execute("INSERT INTO orders VALUES ('ann')")
        return [seats.put("gala", "1", "ann")]

    with connect(shop.dsn) as connection, connect(shop.dsn) as finisher:
        with (connection, finisher)[piped].pipeline():
            with pytest.raises(psycopg.ProgrammingError, match="in a pipeline"):
                postgres.transact(client, connection, body, finisher=finisher)
        assert client.read(seats.get("gala", "1")) is None
        postgres.transact(client, connection, body, finisher=finisher)
    assert shop.run("SELECT * FROM orders") == ["ann"]


@pytest.mark.parametrize("block", ["none", "transaction", "pipeline", "copy"])
def test_a_branch_that_outlives_a_failed_gather_commits_nothing(cluster, shop, block):
    async def sell():
        has_begun, has_failed, branches = asyncio.Event(), asyncio.Event(), []

        async def check_card():
            await has_begun.wait()
            raise LookupError

        async def write_order(connection):
            if block == "copy":
                async with connection.cursor().copy("COPY orders FROM STDIN") as copy:
                    has_begun.set()
                    await asyncio.sleep(0.1)
                    await copy.write("bob\n")
            async with getattr(connection, block, nullcontext)():
                has_begun.set()
                await has_failed.wait()
                await connection.execute("INSERT INTO orders VALUES ('ann')")

        async def body(connection):
            branches.append(asyncio.create_task(write_order(connection)))
            await asyncio.gather(check_card(), *branches)

        connection = await psycopg.AsyncConnection.connect(shop.dsn, autocommit=True)
        async with connection, AsyncClient(cluster.urls, timeout=PATIENCE) as client:
            with pytest.raises(LookupError):
                await postgres.transact_async(client, connection, body)
            has_failed.set()
            with pytest.raises(psycopg.Error):
                await branches[0]
            assert connection.closed == (block == "pipeline")

    asyncio.run(sell())
    assert (shop.run("SELECT * FROM orders"), shop.prepared()) == ([], [])


def test_a_second_sale_on_the_same_connection_is_refused(cluster, shop):
    async def body(connection):
        await connection.execute("INSERT INTO orders VALUES ('ann')")
        return [seats.add("gala", "sold", 1)]

    async def sell_twice():
        connection = await psycopg.AsyncConnection.connect(shop.dsn)
        async with connection, AsyncClient(cluster.urls, timeout=PATIENCE) as client:
            sales = [postgres.transact_async(client, connection, body) for _ in range(2)]
            return await asyncio.gather(*sales, return_exceptions=True)

    first, second = asyncio.run(sell_twice())
    assert first.timestamp and "in a transaction already" in str(second)
    assert shop.run("SELECT * FROM orders") == ["ann"]


def test_a_connection_may_be_behind_a_tracers_proxy(client, shop):
    class Proxy:
        def __init__(self, wrapped):
            self.__wrapped__ = wrapped

        def __getattr__(self, name):
            return getattr(self.__wrapped__, name)

        def __copy__(self):
            raise NotImplementedError

    def body(connection):
        connection.execute("INSERT INTO orders VALUES ('ann')")
        return [seats.put("gala", "1", "ann")]

    with connect(shop.dsn) as connection:
        postgres.transact(client, traced := Proxy(Proxy(connection)), body)
        with pytest.raises(psycopg.ProgrammingError, match="must not commit"):
            postgres.transact(client, traced, lambda _: traced.execute("ROLLBACK"))
    assert shop.run("SELECT * FROM orders") == ["ann"]


def test_no_cursor_and_no_name_of_the_connection_can_end_the_transaction(client, shop):
    def copy(it):
        with it.cursor().copy(ending + "; COPY orders FROM STDIN"):
            pass

    ending = "ROLLBACK; INSERT INTO orders VALUES ('ann'); COMMIT"
    with connect(shop.dsn) as outer:
        earlier = outer.cursor()
        ways = [
            lambda _: outer.execute(ending),
            lambda _: earlier.execute(ending),
            lambda _: outer.rollback(),
            lambda it: psycopg.ClientCursor(it).execute(ending),
            lambda it: psycopg.RawCursor(it).executemany(ending, [()]),
            lambda it: list(psycopg.Cursor(it).stream("ROLLBACK")),
            copy,
        ]
        for way in ways:
            with pytest.raises(psycopg.ProgrammingError, match="must not commit"):
                postgres.transact(client, outer, way)
        assert outer.execute("SELECT * FROM orders").fetchall() == []


def test_each_outcome_is_carried_out_and_an_expired_one_is_never_guessed(cluster, client, shop):
    sold, unsent, expired = client.new_id(), client.new_id(), id_of_age(1.5)
    for id in (sold, unsent, expired):
        shop.abandon(cluster, "", id)
    shop.run("BEGIN; PREPARE TRANSACTION 'somebody else'")
    client.commit(seats.put("gala", "1", "ann"), id=sold)
    with resolver(shop.dsn, cluster.env) as log, resolver(shop.dsn, cluster.env):
        eventually("a report", lambda: re.search(f"{expired}.* has waited .* no longer", log()))
        assert shop.run("SELECT * FROM orders") == [sold]
        assert [it[-36:] for it in shop.prepared()] == [expired, "somebody else"]
    with pytest.raises(Aborted, match="cancelled"):
        client.commit(seats.put("gala", "2", "bob"), id=unsent)


def test_only_a_token_that_may_ask_for_the_application_ends_its_sale(secure_cluster, shop):
    def token_of(app):
        words = [BINARY, "token", "create", "--app", app, "write:seats"]
        return subprocess.check_output(words, env=secure_cluster.env, text=True).strip()

    env, (own, other) = secure_cluster.env, map(token_of, ("shop", "other"))
    with Client(secure_cluster.urls, token=own, ca_file=env["LEDGERLINE_CA"]) as client:
        id = client.commit(seats.put("gala", "1", "ann")).id
    shop.abandon(secure_cluster, "shop", id)
    with resolver(shop.dsn, env | {"LEDGERLINE_TOKEN": other}) as log:
        eventually("a report", lambda: re.search(f"{id}.* has waited .*admin", log()))
    with resolver(shop.dsn, env):
        eventually("the row", lambda: shop.run("SELECT * FROM orders") == [id])


def test_ids_are_deleted_once_nobody_can_ask_about_them(cluster, shop):
    old, young = [id_of_age(5) for _ in range(12_000)], [id_of_age(1.9), id_of_age(0)]
    shop.run("INSERT INTO ledgerline_ids SELECT unnest(%s::uuid[])", old + young)
    with resolver(shop.dsn, cluster.env):
        left = "SELECT id::text FROM ledgerline_ids ORDER BY id LIMIT 3"
        eventually("the old ids to go", lambda: shop.run(left) == young)


def test_a_restore_is_not_taken_for_a_short_retention(shop, tmp_path):
    def body(connection):
        connection.execute("INSERT INTO orders VALUES ('ann')")
        return [seats.put("gala", "1", "ann")]

    place, id = str(tmp_path / "archive"), id_of_age(0.5)
    shop.run("INSERT INTO ledgerline_ids VALUES (%s)", ancient := id_of_age(30))
    with psycopg.connect(shop.dsn) as connection:
        with dev(tmp_path / "old", "--archive", place) as old, Client(old.urls) as client:
            sale = postgres.transact(client, connection, body, id)
            subprocess.run([BINARY, "backup", "--to", place], env=old.env, check=True)
        with dev(tmp_path / "new", "--restore-from", place) as new, Client(new.urls) as client:
            with resolver(shop.dsn, new.env):
                ids = "SELECT id::text FROM ledgerline_ids"
                eventually("the old id to go", lambda: ancient not in shop.run(ids))
            assert postgres.transact(client, connection, body, id) == sale


def test_maintenance_that_waits_for_a_sale_does_not_stop_the_resolver(cluster, client, shop):
    waits = "SELECT pid FROM pg_locks WHERE NOT granted"
    # This one is never ended, so the table stays locked, as by a sale that is not yet overdue.
    shop.abandon(cluster, "", expired := id_of_age(1.5))
    with ThreadPoolExecutor() as pool, connect(shop.dsn) as seller:
        seller.execute("BEGIN; INSERT INTO ledgerline_ids VALUES (gen_random_uuid())")
        pool.submit(shop.run, "VACUUM FULL ledgerline_ids")
        try:
            eventually("the vacuum to wait", lambda: shop.run(waits))
            with resolver(shop.dsn, cluster.env) as log:
                eventually("its turn", lambda: len(shop.run(waits)) > 1 or "ids" in log())
                [gid] = shop.prepared()
                seller.execute(f"PREPARE TRANSACTION '{gid.replace(expired, client.new_id())}'")
                eventually("the rollback", lambda: shop.prepared() == [gid])
        finally:
            shop.crash()


def test_a_blocking_call_refuses_what_it_would_not_await(cluster, client, shop):
    async def sell():
        async with await psycopg.AsyncConnection.connect(shop.dsn) as connection:
            postgres.transact(client, connection, lambda _: [seats.put("gala", "1", "ann")])

    with pytest.raises(TypeError, match="use transact_async"):
        asyncio.run(sell())
    with psycopg.connect(shop.dsn) as connection, pytest.raises(TypeError, match="transact_async"):
        postgres.transact(AsyncClient(cluster.urls), connection, lambda _: [])
    assert client.read(seats.get("gala", "1")) is None


def test_a_start_refuses_or_warns_of_an_unfit_database(cluster, shop):
    with database(max_prepared_transactions=0) as unfit:
        options = {"env": cluster.env, "capture_output": True, "text": True, "timeout": PATIENCE}
        result = subprocess.run(resolver_command(unfit.dsn), **options)
    assert result.returncode == 1 and "max_prepared_transactions is 0" in result.stderr
    with database(shop):
        eventually("the standby", lambda: shop.run("SELECT pid FROM pg_stat_replication"))
        with resolver(shop.dsn, cluster.env) as log:
            assert "no standby is synchronous" in log()
