#!/usr/bin/env python3
"""A mirror that copies again after a restore must be as of one instant of the restored cluster (FEED-8), or refuse to run.

It is told to "begin again from a fresh snapshot", and the operator deletes its cursor. In the control all tables are dropped.
"""

import psycopg

from archived import Local, command
from cluster import kv, ledger, require, run, transfer
from mirrored import has_copied, postgres, query, start_mirror, until


def copied(cluster, database, statement):
    """The balances and the seats, or None if the mirror has refused."""
    with psycopg.connect(database) as db:
        db.execute(statement)
    mirror = start_mirror(cluster, database)
    require(until(lambda: mirror.poll() or has_copied(database), 30), "the mirror did not copy")
    if mirror.poll():
        return None
    mirror.kill()
    return dict(query(database, "SELECT * FROM payments")), query(database, "SELECT * FROM seats")


def check():
    with postgres("-E", "UTF8") as database, Local() as cluster:
        place, home = cluster.dir / "archive", cluster.dir / "restored"
        archiver = cluster.start_archiver(place)
        at = cluster.commit_for_sure(
            [ledger("open", "ann", overdraft=True), ledger("open", "gala")]
        )
        cluster.commit_for_sure(
            [transfer("ann", "gala", 4500), kv("put", "gala", key="12", value="ann")]
        )
        copied(cluster, database, "SELECT 1")
        cluster.stop_archiver(archiver)
        cluster.kill(cluster.nodes)
        require(
            command("restore", "--from", place, "--at", at, "--dir", home).returncode == 0,
            "no restore",
        )
        with Local(restored=home) as restored:
            restored.commit_for_sure([transfer("ann", "gala", 100)])
            found = copied(restored, database, "DELETE FROM mirrored")
            control = copied(restored, database, "DROP TABLE mirrored, seats, payments, orders")
            require(control == ({"ann": -100, "gala": 100}, []), f"control: {control}")
            return found in (control, None), f"the mirror has {found}, and the cluster {control}"


run(check, limit_s=150)
