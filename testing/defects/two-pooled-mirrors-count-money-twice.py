#!/usr/bin/env python3
"""Two mirrors behind pgbouncer in transaction mode both apply each transfer, so PostgreSQL's balances are wrong for good.

Must hold: "each change is applied exactly once", and "A second mirror waits here until the first has gone" (mirror_to_postgres.py).

What happens: the lock belongs to a session of the server, which the pooler lends to the second mirror too. So both go on, each with a cursor
in its memory, and `UPDATE mirrored` does not test the saved one. They need overlap only for a moment, as in a rolling deployment.
A pgbouncer that does not track prepared statements ends one of them after its first pages, when the harm is done.

Control: two mirrors that connect straight to the server. It needs `pgbouncer`.
"""

import shutil
import subprocess
import time

from clients_sql import execute, free_port, postgres
from cluster import Cluster, ledger, require, run, transfer
from mirrored import NOBODY, has_copied, query, start_mirror, until

SALES = 20
SETTINGS = """[databases]
* = host=127.0.0.1 port={server} user=test
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
auth_type = any
pool_mode = transaction
"""


def start_pooler(cluster, address):
    require(shutil.which("pgbouncer"), "pgbouncer is not installed")
    server, port = address.rpartition(":")[2].partition("/")[0], free_port()
    (file := cluster.dir / "pgbouncer.ini").write_text(SETTINGS.format(server=server, port=port))
    cluster.dir.chmod(0o755)
    cluster.children.append(subprocess.Popen(["pgbouncer", file], user=NOBODY, stderr=subprocess.DEVNULL))
    pooled = address.replace(f":{server}/", f":{port}/")
    require(until(lambda: query(pooled, "SELECT 1") == [(1,)]), "pgbouncer did not start")
    return pooled


def mirrored_takings(cluster, address, direct, event):
    """The first mirror is stopped once the second has run beside it for some sales."""
    cluster.must_commit([ledger("open", event)])
    first = start_mirror(cluster, address)
    require(until(lambda: has_copied(direct), 20), "the first mirror made no copy")
    second = start_mirror(cluster, address)
    for _ in range(SALES):
        cluster.must_commit([transfer("ann", event, 100)])
        time.sleep(0.4)
    time.sleep(2)
    for mirror in (first, second):
        if mirror.poll() is not None:
            print("a mirror has exited:", mirror.stderr.read().strip().splitlines()[-1])
    first.kill()
    time.sleep(2)
    second.kill()
    return query(direct, f"SELECT balance FROM payments WHERE account = '{event}'")


def check():
    with Cluster() as cluster, postgres("-E", "UTF8") as address:
        cluster.must_commit([ledger("open", "ann", overdraft=True)])
        execute(address, "CREATE DATABASE reports")
        control = mirrored_takings(cluster, address, address, "gala")
        require(control == [(100 * SALES,)], f"the control has {control}")
        direct, pooled = (it.removesuffix("postgres") + "reports" for it in (address, start_pooler(cluster, address)))
        takings = mirrored_takings(cluster, pooled, direct, "opera")
        truth = cluster.must_read(ledger("balance", "opera"))["balance"]
    return takings == [(truth,)], f"the ledger has {truth}, and the mirror {takings}"


run(check, limit_s=120)
