#!/usr/bin/env python3
"""Once PostgreSQL and the coordinators are back, a prepared sale's locks must clear, however many buyers there are.

Buyers update one row, each on a connection of its own, and there are more of them than connections. The coordinators stop while
a sale is prepared, and PostgreSQL restarts, as after a power cut. The coordinators come back last. Every connection then
waits for the prepared row, the resolver gets none, and nothing moves again until an operator steps in.

Cause: a sale stands in for the resolver only once. If Ledgerline gives no outcome within the client's timeout, `_stand_in` in
sdk/python/src/ledgerline/postgres/_protocol.py goes on to the body, which waits for the row for good. Go and Java do the same.

The control is the same crash with coordinators that are back before that timeout. The resolver can win the race for a
connection, so there are several crashes.
"""

import contextlib
import threading
import time

import python_client
from cluster import Cluster, in_background, require, run
from mirrored import until
from with_sql import Database, Resolver

ledgerline, postgres = python_client.load(), python_client.load("ledgerline.postgres")
CONNECTIONS, CRASHES, PATIENCE_S, TIMEOUT_S = 12, 3, 25, 5


def sale(connection):
    connection.execute("UPDATE quota SET sold = sold + 1")
    return [ledgerline.Kv("seats").add("gala", "sold", 1)]


def is_stuck(cluster, outage_s):
    with Database(f"max_connections = {CONNECTIONS}") as database, ledgerline.Client(python_client.urls(cluster), timeout=TIMEOUT_S) as client:
        database.run("CREATE ROLE shop LOGIN; GRANT ALL ON SCHEMA public TO shop; SET ROLE shop; CREATE TABLE quota AS SELECT 0 AS sold")
        resolver, sales, is_done = Resolver(cluster, f"{database.dsn} user=shop"), [], threading.Event()
        require(resolver.is_ready, resolver)

        def buy():
            while not is_done.wait(0.01):
                with contextlib.suppress(Exception), database.connect(user="shop") as connection:
                    sales.append(postgres.transact(client, connection, sale))

        def sells(limit_s):
            before = len(sales)
            return until(lambda: len(sales) > before + 5, limit_s)

        for _ in range(2 * CONNECTIONS):
            in_background(buy)
        try:
            require(sells(10), "nothing was bought before any crash")
            for crash in range(1, CRASHES + 1):
                cluster.kill(cluster.replicas(None))
                database.command("pg_ctl", "-l", "log", "-m", "immediate", "restart")
                time.sleep(outage_s)
                cluster.restart(cluster.replicas(None))
                require(until(lambda: cluster.commit([{"op": "kv.put", "store": "seats", "partition": "p", "key": "k", "value": ""}]).ok, 30), "no cluster")
                if not sells(PATIENCE_S):
                    waiting = database.column("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")[0]
                    print(f"outage of {outage_s} s: no sale for {PATIENCE_S} s after crash {crash}. {len(database.prepared())} prepared, {waiting} waiting, and {resolver}")
                    return True
            print(f"outage of {outage_s} s: sales went on after each of {CRASHES} crashes")
            return False
        finally:
            is_done.set()
            resolver.stop()


def check():
    with Cluster() as cluster:
        require(not is_stuck(cluster, 0), "control: sales stopped after a short outage")
        has_stopped = is_stuck(cluster, 3 * TIMEOUT_S)
        return not has_stopped, f"sales {'stop for good' if has_stopped else 'go on'} when PostgreSQL is back before the coordinators"


run(check, limit_s=240)
