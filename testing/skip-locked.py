#!/usr/bin/env python3
"""Times PostgreSQL at selling the best four seats, to set beside `kv.claim`.

    taskset -c 0-7 testing/skip-locked.py
    taskset -c 0-7 ledgerline bench workloads/best-available-one-block.toml

As in that workload, blocks of 50,000 sell one after another, and a checkout takes seats, debits a
buyer and writes an order. PostgreSQL has the easier job: one server with no replicas, one call of
a stored function, and no account for the event. Its clients wait for each answer, so the waits
leave out the queue that buyers would stand in. It needs the packages `postgresql` and `pgbench`.
"""

import argparse
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

ACCOUNTS, BLOCK_SEATS, ROW_SEATS, PARTY = 300_000, 50_000, 20, 4
RACERS, RACE_SEATS = 5_000, 100
# Seats are loaded for so many checkouts a second. A run that sells them all fails.
MOST_RATE = 40_000

# Each gives the numbers of seats that are free in the block `wanted`, and keeps rivals from them.
METHODS = {
    "any-four": f"""
        select seat from seats where block = wanted and owner is null
        order by seat limit {PARTY} for update skip locked""",
    "fixed-fours": f"""
        select generate_series(seat, seat + {PARTY - 1}) from (
            select seat from seats where block = wanted and owner is null and seat % {PARTY} = 0
            order by seat limit 1 for update skip locked) first""",
    "one-lock": f"""
        select generate_series(seat, seat + {PARTY - 1}) from (
            select seat, lead(seat, {PARTY - 1}) over (order by seat) as last
            from seats where block = wanted and owner is null order by seat) runs
        where last = seat + {PARTY - 1} and last / {ROW_SEATS} = seat / {ROW_SEATS}
        order by seat limit {PARTY}""",
}


def schema(method: str, blocks: int, block_seats: int) -> str:
    lock = "perform pg_advisory_xact_lock(wanted);" if method == "one-lock" else ""
    only_firsts = f"and seat % {PARTY} = 0" if method == "fixed-fours" else ""
    return f"""
        drop schema public cascade; create schema public;
        create table seats (block int, seat int, owner bigint);
        insert into seats select block, seat
            from generate_series(0, {blocks - 1}) block, generate_series(0, {block_seats - 1}) seat;
        -- In the other order, the planner would search this index, and step over every sold seat.
        alter table seats add primary key (seat, block);
        create index on seats (block, seat) where owner is null {only_firsts};
        create table accounts (id int primary key, balance bigint check (balance >= 0));
        insert into accounts select generate_series(1, {ACCOUNTS}), 1000000;
        create table orders (id bigint primary key, buyer int, block int, seats int[], body text);
        create sequence buyers minvalue 0;
        create function checkout(buyer int, bytes int) returns void language plpgsql as $$
        declare
            number bigint := nextval('buyers');
            wanted int := least(number / {block_seats // PARTY}, {blocks - 1});
            taken int[];
        begin
            {lock}
            taken := array({METHODS[method]});
            if cardinality(taken) < {PARTY} then return; end if;
            update seats set owner = number where block = wanted and seat = any(taken);
            update accounts set balance = balance - 160 where id = buyer;
            insert into orders values (number, buyer, wanted, taken, repeat('x', bytes));
        end $$;
        vacuum analyze; checkpoint;"""


AUDIT = f"""
    select count(*),
        count(*) filter (where seats[{PARTY}] - seats[1] <> {PARTY - 1}
            or seats[{PARTY}] / {ROW_SEATS} <> seats[1] / {ROW_SEATS}),
        (select count(*) from orders o, unnest(o.seats) n, seats s
            where (s.block, s.seat, s.owner) = (o.block, n, o.id)),
        (select count(owner) from seats), (select count(*) from seats)
    from orders"""


class Server:
    """It listens only on a socket in its own directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        installed = sorted(Path("/usr/lib/postgresql").glob("*/bin"))
        self._path = os.pathsep.join([*map(str, installed[-1:]), os.environ["PATH"]])
        # PostgreSQL refuses to run as root.
        self._user = "postgres" if os.geteuid() == 0 else None
        if self._user:
            shutil.chown(directory, self._user)

    def run(self, *command: object, text: str = "") -> str:
        here = str(self.directory)
        env = {"PATH": self._path, "PGHOST": here, "PGDATA": f"{here}/data"}
        env |= {"PGDATABASE": "postgres", "PGOPTIONS": "-c client_min_messages=warning"}
        words = list(map(str, command))
        return subprocess.check_output(
            words, input=text, text=True, env=env, cwd=here, user=self._user
        )

    def sql(self, text: str) -> str:
        return self.run("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", text=text)


@contextmanager
def serving(connections: int) -> Iterator[Server]:
    with tempfile.TemporaryDirectory() as directory:
        server = Server(Path(directory))
        server.run("initdb", "--no-sync", "--no-locale", "--auth=trust")
        settings = f"-k {directory} -c listen_addresses= -N {connections + 10} -B 2GB"
        server.run("pg_ctl", "start", "-l", "log", "-o", f"{settings} -c max_wal_size=4GB")
        try:
            yield server
        finally:
            server.run("pg_ctl", "stop", "-m", "immediate")


def sell(server: Server, connections: int, *until: object) -> tuple[float, float, int, int, bool]:
    """Returns the seconds, the p99 in ms, the orders, those that are apart, and if all is sold."""
    script = f"\\set buyer random(1, {ACCOUNTS})\n\\set bytes random(256, 1024)\n"
    script += "select checkout(:buyer, :bytes);"
    options = ["-nl", "-f", "-", "-M", "prepared", "-c", connections, "-j", min(connections, 4)]
    printed = server.run("pgbench", *options, *until, text=script)
    rate = float(printed.split("tps = ")[1].split()[0])
    waits_us: list[int] = []
    for log in server.directory.glob("pgbench_log.*"):
        waits_us += (int(line.split()[2]) for line in log.read_text().splitlines())
        log.unlink()
    orders, apart, owned, sold, seats = map(int, server.sql(AUDIT).split("|"))
    if not PARTY * orders == owned == sold:
        raise SystemExit(f"{orders} orders own {owned} of the {sold} seats that are sold")
    p99_ms = sorted(waits_us)[len(waits_us) * 99 // 100] / 1000
    return len(waits_us) / rate, p99_ms, orders, apart, sold == seats


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--connections", type=int, nargs="+", default=[16, 200])
    parser.add_argument("--methods", choices=METHODS, nargs="+", default=list(METHODS))
    args = parser.parse_args()
    if min(args.seconds, *args.connections) < 1:
        parser.error("seconds and connections must be at least 1")
    blocks = args.seconds * MOST_RATE * PARTY // BLOCK_SEATS + 1
    print(f"method       connections  bought/s  p99 ms  apart  {RACERS} racers, s")
    with serving(max(args.connections)) as server:
        for method in args.methods:
            for count in args.connections:
                server.sql(schema(method, blocks, BLOCK_SEATS))
                seconds, p99_ms, orders, apart, is_sold_out = sell(
                    server, count, "-T", args.seconds
                )
                if is_sold_out:
                    raise SystemExit("it ran out of seats: raise MOST_RATE")
                server.sql(schema(method, 1, RACE_SEATS))
                race_seconds = sell(server, count, "-t", -(-RACERS // count))[0]
                figures = f"{orders / seconds:9.0f} {p99_ms:7.1f} {apart / max(orders, 1):6.0%}"
                print(f"{method:12} {count:11} {figures} {race_seconds:15.2f}", flush=True)


if __name__ == "__main__":
    main()
