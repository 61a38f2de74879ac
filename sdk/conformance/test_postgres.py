"""A sale with SQL. Each test is about one rule of docs/postgres.md, and fails without it."""

import subprocess
import time
from contextlib import contextmanager
from itertools import product
from uuid import UUID

import pytest

from databases import connect, database, pooler, resolver
from drivers import BUILD_TOOLS, driving, finish
from harness import BINARY, PATIENCE, dev, eventually, seats, tool
from ledgerline import Aborted, Client
from ledgerline._ids import _new_id_at
from steps import add
from test_coordinators import listens
from test_restores import slow_cluster

WAITING_FOR_A_STANDBY = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


@pytest.fixture(scope="session", params=["python", "go", "java"])
def language(request):
    if request.param in BUILD_TOOLS:
        tool(BUILD_TOOLS[request.param])
    return request.param


@pytest.fixture
def shop(cluster):
    with database() as it:
        it.run("CREATE TABLE orders (buyer text); CREATE TABLE quota AS SELECT 100 AS left_over")
        with resolver(it.dsn, cluster.env):
            pass
        yield it


def sell(driver, shop, name, *more_sql, **fields):
    fields = {"dsn": shop.dsn, "ops": [add(name, "sold", 1)]} | fields
    return driver.start("postgres", sql=["INSERT INTO orders VALUES ('ann')", *more_sql], **fields)


def totals(auditor, shop, name):
    """Seats, rows, and what is still prepared."""
    sold = auditor.read(seats.get(name, "sold"))
    return sold.value if sold else 0, len(shop.run("SELECT * FROM orders")), len(shop.prepared())


@contextmanager
def gate(shop, number):
    """Gives a statement that waits until the block has ended."""
    with connect(shop.dsn) as connection:
        connection.execute("SELECT pg_advisory_lock(%s)", [number])
        yield f"SELECT pg_advisory_xact_lock({number})"


def await_locks(shop, count):
    waits = "SELECT pid FROM pg_locks WHERE NOT granted"
    eventually("calls to wait for locks", lambda: len(shop.run(waits)) >= count)


def await_no_resolver(shop):
    no_resolver = "SELECT pg_try_advisory_xact_lock(hashtext('ledgerline resolver'))"
    eventually("the resolver's session to end", lambda: shop.run(no_resolver) == [True])


def make_synchronous(shop):
    shop.run("ALTER SYSTEM SET synchronous_standby_names = '*'")
    shop.run("SELECT pg_reload_conf()")
    states = "SELECT sync_state FROM pg_stat_replication"
    eventually("the standby", lambda: shop.run(states) == ["sync"])


def test_both_commit_or_neither(driver, shop, auditor, name):
    assert finish(sell(driver, shop, name))["outcome"] == "committed"
    refused = finish(sell(driver, shop, name, ops=[add(name, "sold", 1, most=1)]))
    assert (refused["outcome"], refused["reason"]) == ("aborted", "out_of_bounds")
    assert finish(sell(driver, shop, name, ops=[add("", "sold", 1)]))["outcome"] == "rejected"
    assert "division by zero" in finish(sell(driver, shop, name, "SELECT 1 / 0"))["outcome"]
    assert totals(auditor, shop, name) == (1, 1, 0)


def test_calls_under_one_id_take_effect_once(driver, shop, auditor, name):
    id = driver.new_id()
    with gate(shop, 2) as second_gate:
        with gate(shop, 1) as first_gate:
            first = sell(driver, shop, name, first_gate, id=id)
            await_locks(shop, 1)
            second = sell(driver, shop, name, second_gate, id=id)
            await_locks(shop, 2)
        answer = finish(first)
    assert finish(second) == finish(sell(driver, shop, name, id=id)) == answer
    # On a stalled machine the second call takes the first for dead, and cancels the id.
    sales = {"committed": 1, "aborted": 0}[answer["outcome"]]
    assert totals(auditor, shop, name) == (sales, sales, 0)


def test_a_resend_settles_what_a_dead_caller_prepared(cluster, driver, shop, auditor, name):
    id = driver.new_id()
    shop.abandon(cluster, "", id)
    assert finish(sell(driver, shop, name, id=id))["reason"] == "cancelled"
    assert totals(auditor, shop, name) == (0, 0, 0)


def test_a_sale_ends_what_is_overdue_while_no_resolver_can_connect(
    cluster, driver, shop, auditor, name
):
    sold, unsent = driver.new_id(), driver.new_id()
    for id in (sold, unsent):
        shop.abandon(cluster, "", id)
    auditor.commit(seats.add(name, "sold", 1), id=sold)
    shop.abandon(cluster, "another", driver.new_id())
    await_no_resolver(shop)
    assert finish(sell(driver, shop, name))["outcome"] == "committed"
    assert totals(auditor, shop, name) == (2, 2, 1)
    assert sold in shop.run("SELECT * FROM orders")


def test_no_sale_begins_while_what_is_overdue_has_neither_an_outcome_nor_a_resolver(
    language, cluster, wires, shop, auditor, name
):
    shop.abandon(cluster, "", id := auditor.new_id())
    await_no_resolver(shop)
    spellings = id.encode(), UUID(id).bytes
    wires.alter_requests = lambda data: b"" if any(it in data for it in spellings) else data
    with driving(language, cluster, wires.urls) as driver:
        assert finish(sell(driver, shop, name, timeout_ms=5_000))["outcome"] == "unavailable"
    assert totals(auditor, shop, name) == (0, 0, 1)


@pytest.mark.parametrize("is_saved", [False, True])
def test_no_sql_runs_under_an_id_whose_lookup_had_no_answer(
    language, cluster, wires, shop, auditor, name, is_saved
):
    shop.run("CREATE SEQUENCE runs")
    id, now = auditor.new_id(), int(1000 * time.time()) >> 24
    # How the ids of these hours begin, in either protocol.
    dates = [
        it
        for date in (now, now + 1)
        for it in (f"/{date:06x}".encode(), b"\x10" + date.to_bytes(3))
    ]
    wires.alter_requests = lambda data: b"" if any(it in data for it in dates) else data
    with driving(language, cluster, wires.urls) as driver:
        options = {"timeout_ms": 3_000} | ({"id": id} if is_saved else {})
        said = finish(sell(driver, shop, name, "SELECT nextval('runs')", **options))["outcome"]
    assert said == "unavailable" or (is_saved and said == "unknown")
    assert (shop.run("SELECT is_called FROM runs"), shop.prepared()) == ([False], [])


@pytest.fixture(scope="module", params=[("-8h", 1), ("+8h", 2), ("+48h", 0)], ids=str)
def other_times(request, tmp_path_factory):
    """A cluster whose clocks differ so from the clients', and how many of two sales it takes."""
    by, sales = request.param
    with slow_cluster(tmp_path_factory.mktemp("time") / "cluster", by=by) as cluster:
        yield cluster, sales


def test_a_machine_whose_clock_is_wrong_locks_nothing(language, other_times, shop, name):
    cluster, sales = other_times
    with driving(language, cluster) as driver:
        new = finish(sell(driver, shop, name))["outcome"]
        saved = finish(sell(driver, shop, name, id=driver.new_id()))["outcome"]
    assert (shop.run("SELECT count(*) FROM orders"), shop.prepared()) == ([sales], [])
    assert new == ("committed" if sales else "rejected")
    assert (saved == "committed") == (sales == 2)


def test_a_first_sale_may_come_after_the_given_coordinator_has_gone(language, shop, name, tmp_path):
    with dev(tmp_path / "cluster", "--shape", "coordinators=6,groups=1") as cluster:
        given = cluster.nodes["coordinator-5"]["http"]
        with driving(language, cluster, URLS=given) as driver:
            driver.read()
            subprocess.run([BINARY, "host", "remove", "coordinator-5"], env=cluster.env, check=True)
            eventually("its exit", lambda: not listens(given))
            driver.read()
            assert finish(sell(driver, shop, name))["outcome"] == "committed"


@pytest.mark.parametrize("sql", ["SELECT 1 / 0", "ROLLBACK; BEGIN|raw"])
def test_a_body_that_hides_the_end_of_its_transaction_sells_nothing(
    driver, shop, auditor, name, sql
):
    said = finish(sell(driver, shop, name, sql, key="hide"))["outcome"]
    assert "transaction is aborted" in said or 'cursor "ledgerline" does not exist' in said
    assert totals(auditor, shop, name) == (0, 0, 0)


def test_an_id_from_a_clock_that_is_hours_ahead_locks_nothing(driver, shop, auditor, name):
    said = finish(sell(driver, shop, name, id=_new_id_at(int(1000 * (time.time() + 5 * 3600)))))
    assert totals(auditor, shop, name) == (0, 0, 0)
    assert said == {"outcome": "rejected", "field": "id"} or "hours ahead" in said["outcome"]


@pytest.mark.parametrize("sql", ["COMMIT", "COMMIT|around", "COMMIT|raw"])
def test_a_body_cannot_commit_its_sql_alone(driver, shop, auditor, name, sql):
    said = finish(sell(driver, shop, name, sql))["outcome"]
    assert totals(auditor, shop, name) == (0, 0, 0)
    assert "must not commit" in said


def test_sql_after_a_bodys_rollback_is_not_committed(driver, shop, auditor, name):
    insert = "INSERT INTO orders VALUES ('bob')"
    endings = [
        *(f"ROLLBACK|{way}" for way in ("", "method", "query", "batch", "nested", "around")),
        "ROLLBACK|raw",
        f"ROLLBACK; {insert}; COMMIT|around",
        *("COMMIT", "COMMIT|method", "end", "Abort", "ROLLBACK WORK AND CHAIN"),
        "PREPARE TRANSACTION 'mine'",
        f"ROLLBACK; {insert}; COMMIT",
        f"SELECT 'a\\', E'\\'', $a$'$a$ AS b$c$; /* /* */ ' */ -- '\n rollback; {insert}; END",
        f"SELECT $€$'$€$ AS €$$; ROLLBACK; {insert}; END; SELECT $$'$$",
        f"SELECT E'a' -- '\n '\\''; ROLLBACK; {insert}; END -- '",
    ]
    with pooler(shop, size=1) as (pooled, other):
        for ending, dsn in product(endings, [shop.dsn, pooled]):
            steps = ending, insert, "COMMIT"
            said = finish(sell(driver, shop, name, *steps, key="hide", dsn=dsn, finisher=other))
            assert totals(auditor, shop, name) == (0, 0, 0), ending
            assert "must not commit or roll back" in said["outcome"], ending


def test_strings_are_read_as_the_session_reads_them(driver, shop, auditor, name):
    older, insert = "SET standard_conforming_strings = off", "INSERT INTO orders VALUES ('bob')"
    ending = f"SELECT '\\''; ROLLBACK; {insert}; END -- '"
    said = finish(sell(driver, shop, name, older, ending))["outcome"]
    assert totals(auditor, shop, name) == (0, 0, 0)
    assert "must not commit" in said
    honest = "SELECT '\\', '; end '", older, "SELECT '\\'; end '"
    assert finish(sell(driver, shop, name, *honest))["outcome"] == "committed"


@pytest.mark.parametrize("last, sales", [("SELECT 1", 1), ("SELECT 1 / 0", 0)])
def test_sql_that_outlives_its_body_is_not_committed(driver, shop, auditor, name, last, sales):
    late = [f"INSERT INTO orders VALUES ('bob')|{way}|late" for way in ("", "around")]
    finish(sell(driver, shop, name, late[0], last))
    assert totals(auditor, shop, name) == (sales, sales, 0)
    finish(sell(driver, shop, name, late[1], last))
    assert totals(auditor, shop, name) == (2 * sales, 2 * sales, 0)


@pytest.mark.parametrize("level", ["WARNING", "NOTICE", "INFO"])
def test_a_deferred_triggers_message_cancels_nothing(driver, shop, auditor, name, level):
    shop.run(
        f"""CREATE FUNCTION remark() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN RAISE {level} 'few are left'; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON orders INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION remark()"""
    )
    assert finish(sell(driver, shop, name))["outcome"] == "committed"
    assert totals(auditor, shop, name) == (1, 1, 0)


@pytest.mark.parametrize("language", ["java"], indirect=True)
@pytest.mark.parametrize("cleanup", ["true", "false"])
def test_jdbcs_own_savepoints_hide_no_error(driver, shop, auditor, name, cleanup):
    options = {"dsn": f"{shop.dsn}&autosave=always&cleanupSavepoints={cleanup}", "key": "hide"}
    for later in (
        [],
        ["SELECT 1 / 0|nested"],
        ["SAVEPOINT a", "ROLLBACK TO a"],
        ["SAVEPOINT a; ROLLBACK TO a"],
        ["SAVEPOINT a|batch", "ROLLBACK TO a|query"],
    ):
        said = finish(sell(driver, shop, name, "SELECT 1 / 0", *later, **options))["outcome"]
        assert totals(auditor, shop, name) == (0, 0, 0), later
        assert "transaction is aborted" in said
    sale = sell(driver, shop, name, "SELECT 1 / 0|nested", **options)
    assert (finish(sale)["outcome"], totals(auditor, shop, name)) == ("committed", (1, 1, 0))


@pytest.mark.parametrize("language", ["java"], indirect=True)
def test_a_second_sale_on_the_same_connection_is_refused(driver, shop, auditor, name):
    assert finish(sell(driver, shop, name, key="overtaken"))["outcome"] == "committed"
    assert totals(auditor, shop, name) == (1, 1, 0)


def test_a_body_may_use_savepoints_and_mention_a_rollback(driver, shop, auditor, name):
    insert = "INSERT INTO orders VALUES ('bob')"
    steps = [
        f"SAVEPOINT a; {insert}; ROLLBACK TO a; {insert}; rollback work to savepoint a",
        f"{insert}; SELECT 1 / 0|nested",
        "SELECT '; end ', E'\\'; end ', $a$ $$; end $a$, 1 AS \"; end \" -- ; end",
        "SELECT CASE WHEN true THEN 1 END /* /* */ ; end */",
        "DO $$ BEGIN PERFORM 1; END $$",
        "DO $€$ BEGIN PERFORM 1; END $€$",
        f"{insert}|nested",
    ]
    assert finish(sell(driver, shop, name, *steps, key="hide"))["outcome"] == "committed"
    assert totals(auditor, shop, name) == (1, 2, 0)


@pytest.mark.parametrize("sql", ["SET LOCAL ROLE tenant", "SET ROLE tenant"])
def test_a_body_may_take_another_role(driver, shop, auditor, name, sql):
    shop.run(
        """CREATE ROLE tenant; CREATE ROLE app LOGIN IN ROLE tenant;
        GRANT ALL ON orders, ledgerline_ids TO tenant;
        CREATE FUNCTION check_role() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN ASSERT current_user = 'tenant'; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON orders INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION check_role()"""
    )
    dsn = shop.dsn.replace("user=test", "user=app")
    sale = sell(driver, shop, name, sql, "UPDATE orders SET buyer = 'bob'", dsn=dsn)
    assert (finish(sale)["outcome"], totals(auditor, shop, name)) == ("committed", (1, 1, 0))


@pytest.mark.parametrize("setting", ["client_min_messages = error", "synchronous_commit = local"])
def test_a_cancelled_wait_for_the_standby_sells_nothing(driver, shop, auditor, name, setting):
    with database(shop) as standby:
        make_synchronous(shop)
        standby.crash()
        sale = sell(driver, shop, name, f"SET {setting}")
        [pid] = eventually("the wait", lambda: shop.run(WAITING_FOR_A_STANDBY))
        shop.run("SELECT pg_cancel_backend(%s)", pid)
        standby.start()
        assert finish(sale)["outcome"] == "aborted"
    assert totals(auditor, shop, name) == (0, 0, 0)


def test_a_commit_that_postgresql_misses_is_pending_and_survives_a_failover(
    language, cluster, wires, shop, auditor, name
):
    with database(shop) as standby, driving(language, cluster, wires.urls) as driver:
        make_synchronous(shop)
        with gate(shop, 1) as wait:
            sale = sell(driver, shop, name, wait)
            await_locks(shop, 1)
            wires.lose_answers()
        eventually("the seat", lambda: auditor.read(seats.get(name, "sold")))
        shop.crash()
        wires.mend()
        assert finish(sale)["outcome"] == "pending"
        standby.command("pg_ctl", "promote")
        with resolver(standby.dsn, cluster.env):
            eventually("the row", lambda: totals(auditor, standby, name) == (1, 1, 0))


def test_what_an_asynchronous_failover_has_lost_is_called_so(driver, shop, name):
    with database(shop) as standby:
        standby.crash()
        id = finish(sell(driver, shop, name))["id"]
        shop.crash()
        standby.start()
        standby.command("pg_ctl", "promote")
        assert finish(sell(driver, standby, name, id=id)) == {"outcome": "lost"}


def test_callers_that_fill_a_pool_keep_no_row_locked(driver, shop, auditor, name):
    hot = ["UPDATE quota SET left_over = left_over - 1", "SELECT pg_sleep(0.1)"]
    with pooler(shop, size=2) as (work, other):
        sales = [sell(driver, shop, name, *hot, dsn=work, finisher=other) for _ in range(8)]
        assert {it.result(PATIENCE)["outcome"] for it in sales} == {"committed"}
    assert totals(auditor, shop, name) == (8, 8, 0)


def test_the_application_must_be_the_tokens(language, secure_cluster, shop, name):
    app = "it's:a\\shop"
    words = [BINARY, "token", "create", "--app", app, "read:seats", "write:seats"]
    token = subprocess.check_output(words, env=secure_cluster.env, text=True).strip()

    def outcome_as(given):
        with driving(language, secure_cluster, TOKEN=token, APP=given) as driver:
            return finish(sell(driver, shop, name))["outcome"]

    eventually("the token to be known", lambda: outcome_as(app) == "committed")
    assert outcome_as("shop") == "rejected"
    assert "LEDGERLINE_APP" in outcome_as("")
    assert (shop.run("SELECT count(*) FROM orders"), shop.prepared()) == ([1], [])


def test_another_cluster_at_the_same_addresses_decides_nothing(
    language, cluster, wires, shop, name, tmp_path
):
    with dev(tmp_path / "other") as other, driving(language, cluster, wires.urls) as driver:
        id = driver.new_id()
        with gate(shop, 1) as wait:
            sale = sell(driver, shop, name, wait, id=id, timeout_ms=8000)
            await_locks(shop, 1)
            wires.targets = other.urls
            wires.mend()
        assert finish(sale) | {"detail": ""} == {"outcome": "unknown", "id": id, "detail": ""}
        with resolver(shop.dsn, other.env), Client(other.urls) as stranger:
            time.sleep(1)
            assert totals(stranger, shop, name) == (0, 0, 1)
    with resolver(shop.dsn, cluster.env), Client(cluster.urls) as client:
        eventually("the rollback", lambda: totals(client, shop, name) == (0, 0, 0))
        with pytest.raises(Aborted):
            client.lookup(id)
