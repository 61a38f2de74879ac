#!/usr/bin/env python3
"""A Python sale with SQL must work on a connection that a tracing library has wrapped, as it did in 0.4.

Datadog's `ddtrace` makes `psycopg.connect` return a `wrapt.ObjectProxy`. Every sale on one raises `NotImplementedError`,
and the connection stays in that transaction for good: it refuses to commit or roll back. This script needs `wrapt`.

Cause: `Guard.run` in sdk/python/src/ledgerline/postgres/_guard.py calls `copy.copy` on the connection, which such a proxy
refuses. It has put its gate on the connection by then, and is not yet in the `try` that takes it off.

The control is the same sale on a bare connection.
"""

import python_client
import wrapt
from cluster import Cluster, require, run
from with_sql import Database, Resolver

ledgerline, postgres = python_client.load(), python_client.load("ledgerline.postgres")


def sale(connection):
    connection.execute("INSERT INTO orders VALUES (gen_random_uuid())")
    return [ledgerline.Kv("seats").add("gala", "sold", 1)]


def failures(client, connection):
    """Of a sale, and of a rollback after it."""
    found = []
    for step in (lambda: postgres.transact(client, connection, sale), lambda: connection.rollback()):
        try:
            step()
        except Exception as failure:
            found.append(repr(failure))
    connection.close()
    return found


def check():
    with Cluster() as cluster, Database() as database, ledgerline.Client(python_client.urls(cluster)) as client:
        resolver = Resolver(cluster, database.dsn)
        require(resolver.is_ready, resolver)
        require(not failures(client, database.connect()), "control: a sale on a bare connection failed")
        found = failures(client, wrapt.ObjectProxy(database.connect()))
        rows = len(database.column("SELECT * FROM orders"))
    return not found and rows == 2, f"{rows} of 2 sales have their rows, and the wrapped connection raised {found or 'nothing'}"


run(check)
