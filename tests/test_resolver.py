"""The resolver goes on whatever PostgreSQL does, and keeps the ids that a resend needs."""

import subprocess
from contextlib import contextmanager

import psycopg
import pytest

from databases import connect, database, resolver
from harness import BINARY, dev, eventually, seats
from ledgerline import Client, postgres
from ledgerline._calls import Cluster
from ledgerline.postgres import _connecting
from ledgerline.postgres._old_ids import Horizon, delete_some, horizon
from test_postgres import id_of_age

DAY_S = 86_400
IDS = "SELECT id::text FROM ledgerline_ids ORDER BY id"
RESOLVERS = "FROM pg_stat_activity WHERE application_name = 'ledgerline resolver'"


@contextmanager
def shop_with(**options):
    with database(**options) as it:
        it.run("CREATE TABLE orders (id text); CREATE TABLE ledgerline_ids (id uuid PRIMARY KEY)")
        yield it


@pytest.fixture
def shop():
    with shop_with() as it:
        yield it


def sell_and_die(cluster, client, shop):
    shop.abandon(cluster, "", id := client.new_id())
    client.commit(seats.put("gala", id, "ann"), id=id)


def await_the_row(shop):
    eventually("the row", lambda: shop.run("SELECT count(*) FROM orders") == [1])


def test_a_database_in_ascii_may_have_any_bytes_in_a_name(cluster, client):
    with shop_with(encoding="SQL_ASCII") as shop, resolver(shop.dsn, cluster.env):
        shop.run(r"BEGIN; PREPARE TRANSACTION E'ledgerline:\xff'")
        sell_and_die(cluster, client, shop)
        await_the_row(shop)


def test_it_works_while_transactions_are_read_only(cluster, client, shop):
    shop.run("INSERT INTO ledgerline_ids VALUES (%s)", id_of_age(5))
    sell_and_die(cluster, client, shop)
    shop.run("ALTER DATABASE postgres SET default_transaction_read_only = on")
    with resolver(shop.dsn, cluster.env) as log:
        eventually("a failed deletion", lambda: "read-only transaction" in log())
        await_the_row(shop)


def test_it_leaves_a_primary_that_hangs(cluster, client, shop):
    with database(shop) as standby:
        both = f"host=127.0.0.1,127.0.0.1 port={shop.port},{standby.port} user=test dbname=postgres"
        with resolver(both, cluster.env), shop.hung():
            standby.command("pg_ctl", "promote")
            sell_and_die(cluster, client, standby)
            await_the_row(standby)


def test_a_connection_without_a_limit_waits_only_for_a_server_that_is_up(shop, monkeypatch):
    with postgres.connect(shop.dsn, "mirror") as connection:
        with monkeypatch.context() as patch:
            patch.setattr(_connecting, "SILENCE_S", 0.1)
            connection.execute("SELECT pg_sleep(0.5)")
            patch.setattr(_connecting, "PING_S", 2)
            with shop.hung(), pytest.raises(psycopg.OperationalError, match="does not answer"):
                connection.execute("SELECT 1")


@pytest.mark.parametrize("error", ["duplicate_table", "duplicate_object", "internal_error"])
def test_it_tries_again_if_it_cannot_make_its_table(cluster, error):
    with database() as shop:
        shop.run(
            f"""CREATE SEQUENCE tries;
            CREATE FUNCTION fail_once() RETURNS event_trigger LANGUAGE plpgsql
            AS $$ BEGIN IF nextval('tries') = 1 THEN RAISE {error}; END IF; END $$;
            CREATE EVENT TRIGGER race ON ddl_command_start EXECUTE FUNCTION fail_once()"""
        )
        with resolver(shop.dsn, cluster.env):
            assert shop.run(IDS) == []


def test_an_admin_token_deletes_old_ids(secure_cluster, shop):
    words = [BINARY, "token", "create", "--app", "resolver", "admin"]
    token = subprocess.check_output(words, env=secure_cluster.env, text=True).strip()
    shop.run("INSERT INTO ledgerline_ids VALUES (%s)", id_of_age(5))
    with resolver(shop.dsn, secure_cluster.env | {"LEDGERLINE_TOKEN": token}):
        eventually("the old id to go", lambda: not shop.run(IDS))


def test_ids_are_kept_by_the_setting_though_lookups_call_them_expired(client, monkeypatch):
    """As after a restore of a cluster that keeps outcomes for a week."""

    def a_week(_):
        yield 0.0
        return 7 * DAY_S

    assert client._run(client._cluster.retention_s()) == DAY_S
    monkeypatch.setattr(Cluster, "retention_s", a_week)
    assert horizon(client)[1:] == (7 * DAY_S, 7 * DAY_S)


def test_another_clusters_resolver_keeps_ids_by_the_longest_retention(client, shop):
    ids = [id_of_age(days) for days in (15, 13, 3)]
    ours = horizon(client)
    with connect(shop.dsn) as connection:
        delete_some(connection, Horizon(ours.now_ms, 7 * DAY_S, 7 * DAY_S))
        shop.run("INSERT INTO ledgerline_ids SELECT unnest(%s::uuid[])", ids)
        delete_some(connection, ours)
    assert shop.run(IDS) == ids[1:]


def test_a_bound_client_that_lay_unused_learns_from_its_parent(tmp_path):
    with dev(tmp_path / "cluster", "--shape", "coordinators=6,groups=1") as cluster:
        with Client(cluster.nodes["coordinator-5"]["http"]) as client:
            name = client._run(client._cluster.first_name())
            client._bound_to(name, "").read_all()
            removal = [BINARY, "host", "remove", "coordinator-5"]
            subprocess.run(removal, env=cluster.env, check=True)
            known = client._cluster.coordinators
            eventually("the news", lambda: client.read_all() == [] and len(known.urls) > 1)
            assert client._bound_to(name, "")._cluster.coordinators.urls == known.urls
