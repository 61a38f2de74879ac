#!/usr/bin/env python3
"""A sale from a machine whose clock is days behind must lock nothing, even if the coordinators are away just then.

While they answer, the sale is rejected before its SQL (the control). While they do not, it is prepared under an id that
has expired. The resolver never guesses such an outcome, so the rows stay locked until an operator steps in.

Cause: `_new_id` in sdk/python/src/ledgerline/postgres/_protocol.py takes a lookup that got no answer for one that has passed,
and then trusts the clock for a minute. Go's `checkNew` and Java's `newId` do the same.
"""

import subprocess
import sys
import time

from clients_sql import python_settings
from cluster import Cluster, kv, require, run
from mirrored import until
from with_sql import Database, Resolver

PROGRAM = """
import sys, psycopg
from ledgerline import Client, Kv, postgres

def sale(connection):
    connection.execute("INSERT INTO orders VALUES (gen_random_uuid())")
    return [Kv("seats").add("gala", "sold", 1)]

with Client(timeout=2) as client, psycopg.connect(sys.argv[1]) as connection:
    for _ in sys.stdin:
        try:
            print(type(postgres.transact(client, connection, sale)).__name__, flush=True)
        except Exception as failure:
            print(type(failure).__name__, flush=True)
"""


def check():
    with Cluster() as cluster, Database() as database:
        resolver = Resolver(cluster, database.dsn)
        require(resolver.is_ready, resolver)
        command = ["faketime", "-m", "--exclude-monotonic", "-f", "-3d", sys.executable, "-c", PROGRAM, database.dsn]
        settings = python_settings(cluster) | {"PATH": "/usr/bin", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        with subprocess.Popen(command, env=settings, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as seller:

            def sell():
                print(file=seller.stdin, flush=True)
                return seller.stdout.readline().strip()

            told = sell()
            require(told == "Rejected" and not database.prepared(), f"the control was told {told}")
            cluster.kill(cluster.replicas(None))
            during = sell()
            cluster.restart(cluster.replicas(None))
            require(until(lambda: cluster.commit([kv("put", "p", key="k", value="")]).ok, 30), "the cluster did not come back")
            after = [sell() for _ in range(3)]
        time.sleep(10)
        left = database.prepared()
        return not left, f"told {during} in the outage and {after} after it. 10 s later {len(left)} are prepared, and {resolver}"


run(check)
