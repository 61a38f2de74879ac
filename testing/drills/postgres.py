#!/usr/bin/env python3
"""Sales with SQL: `kills` audits them while everything is killed, and `rates` times them.

    PYTHONPATH=tests LEDGERLINE_BINARY=target/release/ledgerline \\
        .venv/bin/python testing/drills/postgres.py kills
"""

import argparse
import itertools
import multiprocessing
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psycopg

from databases import connect, database, resolver, resolver_command
from harness import dev, eventually, seats
from ledgerline import ABSENT, Aborted, Client, Error, Op, OutcomeUnknown, postgres

Connection = psycopg.Connection[Any]
BUYERS, SEATS, LOCKS_CLEAR_S = 8, 100_000, 3.0
TABLES = "CREATE TABLE orders (id uuid, seat text); CREATE TABLE quota AS SELECT 0 AS sold"


def sale(id: str, seat: str, is_hot: bool = False) -> Callable[[Connection], list[Op]]:
    def body(connection: Connection) -> list[Op]:
        connection.execute("INSERT INTO orders VALUES (%s, %s)", [id, seat])
        if is_hot:
            connection.execute("UPDATE quota SET sold = sold + 1")
        return [seats.put(f"block-{seat[-2:]}", seat, id, if_=ABSENT)]

    return body


def buy(urls: list[str], dsn: str, diary: Path) -> None:
    """Notes each id before it is sent, and each answer. It first resends its predecessor's last."""
    last = diary.read_text().splitlines()[-1:] if diary.exists() else []
    with Client(urls, timeout=3) as client, diary.open("a", buffering=1) as notes:
        connection = connect(dsn)
        fresh = (
            (client.new_id(), str(int(SEATS * random.random() ** 3))) for _ in itertools.count()
        )
        for id, seat, *_ in itertools.chain((it.split() for it in last), fresh):
            notes.write(f"{id} {seat} sent\n")
            try:
                postgres.transact(client, connection, sale(id, seat), id)
                answer = "committed"
            except (postgres.Pending, postgres.Lost, Aborted, OutcomeUnknown) as ending:
                answer = type(ending).__name__
            except (Error, psycopg.Error):
                answer = "failed"
            notes.write(f"{id} {seat} {answer}\n")
            connection = connect(dsn) if connection.closed else connection


class Coordinator:
    """`ledgerline dev` leaves a node dead, so this starts it again in the same way."""

    def __init__(self, pid: int) -> None:
        command, variables = (
            Path(f"/proc/{pid}/{it}").read_text().split("\0")[:-1] for it in ("cmdline", "environ")
        )
        self._pid, self._command = pid, command
        self._env = dict(it.split("=", 1) for it in variables)
        self._own: subprocess.Popen[bytes] | None = None

    def kill(self) -> None:
        if self._own:
            self._own.kill()
            self._own.wait()
        else:
            os.kill(self._pid, signal.SIGKILL)

    def restart(self) -> None:
        self.kill()
        time.sleep(0.3)
        pipe, quiet = subprocess.PIPE, subprocess.DEVNULL
        self._own = subprocess.Popen(self._command, env=self._env, stdin=pipe, stderr=quiet)


def kills(directory: Path, seconds: float) -> bool:
    with dev(directory / "cluster") as cluster, database(fsync="on") as shop, ExitStack() as stack:
        shop.run(TABLES)
        nodes = cluster.nodes.values()
        coordinators = [Coordinator(it["pid"]) for it in nodes if it["role"] == "coordinator"]
        for it in coordinators:
            stack.callback(it.kill)

        def start_resolver() -> "subprocess.Popen[bytes]":
            quiet = subprocess.DEVNULL
            command = resolver_command(shop.dsn)
            return subprocess.Popen(command, env=cluster.env, stdout=quiet, stderr=quiet)

        def start_buyer(number: int) -> multiprocessing.Process:
            arguments = (cluster.urls, shop.dsn, directory / f"buyer-{number}")
            (buyer := multiprocessing.Process(target=buy, args=arguments, daemon=True)).start()
            return buyer

        def kill_buyer(number: int) -> None:
            buyers[number].kill()
            buyers[number].join()

        resolving, buyers = start_resolver(), [start_buyer(it) for it in range(BUYERS)]
        done: Counter[str] = Counter()
        end = time.monotonic() + seconds
        try:
            while time.monotonic() < end:
                time.sleep(random.uniform(0, 0.5))
                weights = {"application": 20, "coordinator": 2, "PostgreSQL": 1, "resolver": 1}
                [victim] = random.choices(list(weights), list(weights.values()))
                done[victim] += 1
                if victim == "application":
                    kill_buyer(number := random.randrange(BUYERS))
                    # Half of the successors know nothing of the last sale.
                    diary = directory / f"buyer-{number}"
                    if random.random() < 0.5 and diary.exists():
                        diary.rename(directory / f"buyer-{number}-{done[victim]}")
                    buyers[number] = start_buyer(number)
                elif victim == "coordinator":
                    random.choice(coordinators).restart()
                elif victim == "PostgreSQL":
                    shop.crash()
                    shop.start()
                else:
                    resolving.kill()
                    resolving.wait()
                    resolving = start_resolver()
            time.sleep(5)
            for number in range(BUYERS):
                kill_buyer(number)
            died, in_doubt = time.monotonic(), len(shop.prepared())
            eventually("the locks to clear", lambda: not shop.prepared())
            waited_s = time.monotonic() - died
        finally:
            resolving.kill()
            resolving.wait()
        print(f"Killed: {dict(done)}")
        print(f"After the last deaths, {in_doubt} prepared transactions took {waited_s:.2f} s.")
        return audit(cluster.urls, shop, directory) and waited_s <= LOCKS_CLEAR_S


def audit(urls: list[str], shop: Any, directory: Path) -> bool:
    with Client(urls) as client:
        sold = sorted(f"{it['value']} {it['key']}" for it in client.scan(seats.rows()))
    rows = sorted(shop.run("SELECT id || ' ' || seat FROM orders"))
    lines = (line for it in directory.glob("buyer-*") for line in it.read_text().splitlines())
    answers, sales = [line.rsplit(" ", 1) for line in lines], set(sold)
    truth = {"committed": True, "Pending": True, "Aborted": False, "Lost": None}
    false = [it for it in answers if it[1] in truth and truth[it[1]] != (it[0] in sales)]
    print(f"Answers: {dict(Counter(answer for _, answer in answers))}, of which false: {false}")
    print(f"{len(sold)} seats and {len(rows)} rows, which {'agree' if sold == rows else 'DIFFER'}.")
    return bool(sold) and sold == rows and not false


def call_for(
    way: str, urls: list[str], dsn: str, is_hot: bool, threads: int, seconds: float
) -> int:
    def call(client: Client, connection: Connection, id: str) -> None:
        body = sale(id, id, is_hot)
        if way == "Both":
            postgres.transact(client, connection, body)
        elif way == "Ledgerline alone":
            client.commit(seats.put(f"block-{id[-2:]}", id, id, if_=ABSENT))
        else:
            connection.execute("BEGIN")
            body(connection)
            if way == "PostgreSQL, two-phase":
                connection.execute(f"PREPARE TRANSACTION '{id}'".encode())
                connection.execute(f"COMMIT PREPARED '{id}'".encode())
            else:
                connection.execute("COMMIT")

    def caller() -> None:
        with connect(dsn) as connection:
            call(client, connection, client.new_id())
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                call(client, connection, client.new_id())
                calls.append(None)

    calls: list[None] = []
    with Client(urls) as client:
        callers = [threading.Thread(target=caller) for _ in range(threads)]
        for step in (threading.Thread.start, threading.Thread.join):
            for it in callers:
                step(it)
    return len(calls)


def rates(directory: Path, seconds: float) -> bool:
    ways = ["PostgreSQL, plain commit", "PostgreSQL, two-phase", "Ledgerline alone", "Both"]
    loads = [(1, 1, False), (8, 4, False), (8, 1, True)]
    seen: dict[tuple[str, object], list[float]] = {}
    with dev(directory / "cluster") as cluster, database(fsync="on") as shop:
        shop.run(TABLES)
        with resolver(shop.dsn, cluster.env), multiprocessing.Pool(8) as pool:
            for _, load, way in itertools.product(range(3), loads, ways):
                processes, threads, is_hot = load
                job = (way, cluster.urls, shop.dsn, is_hot, threads, seconds)
                calls = sum(pool.starmap(call_for, [job] * processes, chunksize=1))
                seen.setdefault((way, load), []).append(calls / seconds)
    print("| commits a second | one caller | 32 callers | 8 callers, one hot row |")
    for way in ways:
        runs = (seen[way, load] for load in loads)
        cells = (f"{statistics.median(it):,.0f} ({min(it):,.0f})" for it in runs)
        print(f"| {way} | {' | '.join(cells)} |")
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("drill", choices=["kills", "rates"])
    parser.add_argument("--seconds", type=float, help="default: 60 of kills, or 3 for each rate")
    arguments = parser.parse_args()
    drill, seconds = (kills, 60) if arguments.drill == "kills" else (rates, 3)
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(not drill(Path(directory), arguments.seconds or seconds))


if __name__ == "__main__":
    main()
