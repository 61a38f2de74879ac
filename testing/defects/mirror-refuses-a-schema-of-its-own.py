#!/usr/bin/env python3
"""The mirror must work in a schema of its own, as docs/backup.md and its own refusal advise.

The application has `public.orders`. The mirror connects as the role `reports`, which owns the schema `reports`, and has
PostgreSQL's default search path, `"$user", public`. It ends with "Table orders is not the mirror's. Give it a database or
schema of its own". In 0.4 it made its four tables in `reports`, and left the application's alone.

Cause: `make_tables` in sdk/python/examples/mirror_to_postgres.py looks the names up along the whole search path,
though it makes its tables in the first schema, where they hide any others.

The control is the same database with the application's table under another name.
"""

import psycopg
from cluster import Cluster, require, run
from mirrored import has_copied, postgres, query, start_mirror, until


def last_words(cluster, table):
    """What the mirror said as it ended, or None if it made its copy."""
    with postgres("-E", "UTF8") as address:
        with psycopg.connect(address) as db:
            db.execute(f"CREATE TABLE {table} AS SELECT 'ada' AS buyer; CREATE ROLE reports LOGIN; CREATE SCHEMA AUTHORIZATION reports")
        own = f"{address} user=reports"
        mirror = start_mirror(cluster, own)
        require(until(lambda: mirror.poll() is not None or has_copied(own), 20), "the mirror neither copied nor ended")
        said = None if mirror.poll() is None else mirror.stderr.read().strip()
        mirror.kill()
        require(query(address, f"SELECT * FROM public.{table}") == [("ada",)], "the application's table has changed")
        return said


def check():
    with Cluster() as cluster:
        require(last_words(cluster, "purchases") is None, "control: the mirror ended beside `public.purchases`")
        said = last_words(cluster, "orders")
    return said is None, f"in a schema of its own, beside `public.orders`, the mirror {f'said: {said}' if said else 'made its copy'}"


run(check)
