"""Times imports, reads, scans, exports and checkouts through each client and interface.

Each job runs small and ten times larger, and every answer is checked.
"""

import argparse
import gc
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from drivers import COMMANDS, PLAIN, Driver, Message, driving, finish
from harness import BINARY, PATIENCE, ROOT, dev
from ledgerline import Client
from sale import Sale
from steps import on_key

SIZES = 1, 10
# Rows in one commit or page.
PAGE = 1000
# Of `ledgerline bench`: a gRPC stream, HTTP batches, and one HTTP request for each checkout.
MANNERS = "window", "batch", "http"


def cpu_seconds(pids: Iterable[int]) -> float:
    """With that of their children that have ended."""
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(sum(map(int, it[11:15])) for it in stats) / os.sysconf("SC_CLK_TCK")


def side_by_side(calls: Iterable[Future[Message]], most: int) -> list[Message]:
    answers: list[Message] = []
    under_way: deque[Future[Message]] = deque()
    for call in calls:
        under_way.append(call)
        if len(under_way) == most:
            answers.append(finish(under_way.popleft()))
    return answers + list(map(finish, under_way))


def place(number: int) -> tuple[str, str]:
    """One partition has half of the orders."""
    return f"buyer-{number % 1000}" if number % 2 else "agent", str(number)


def new_order() -> Message:
    seats = [f"A{random.randrange(100)}" for _ in range(random.randint(1, 6))]
    return {
        "note": random.randbytes(40).hex(),
        "paid": True,
        "seats": seats,
        "total": 4500 * len(seats),
    }


class Jobs:
    """Each takes its size, and returns how many rows or checkouts it has handled."""

    def __init__(
        self, driver: Driver, auditor: Client, nodes: list[int], options: argparse.Namespace
    ) -> None:
        self._driver, self._auditor, self._nodes, self._options = driver, auditor, nodes, options
        self._orders: list[Message] = []
        # The last job's seconds: by the clock, of the client's CPU time, and of the cluster's.
        self.took: list[float] = []

    @contextmanager
    def _timed(self) -> Iterator[None]:
        def clocks() -> list[float]:
            return [time.monotonic(), cpu_seconds([self._driver.pid]), cpu_seconds(self._nodes)]

        before = clocks()
        yield
        self.took = [b - a for a, b in zip(before, clocks(), strict=True)]

    def _check(self, found: list[tuple[str | int, Any]], wanted: Iterable[int]) -> int:
        assert sorted(int(key) for key, _ in found) == sorted(wanted), "other rows were returned"
        for key, body in found:
            assert (json.loads(body) if isinstance(body, str) else body) == self._orders[int(key)]
        return len(found)

    def imports(self, size: int) -> int:
        self._orders = [new_order() for _ in range(size * self._options.rows)]
        puts = [
            on_key("doc.put", *place(n), body=json.dumps(it)) for n, it in enumerate(self._orders)
        ]
        starts = range(0, len(puts), PAGE)
        with self._timed():
            answers = side_by_side(
                (self._driver.start("commit", ops=puts[n : n + PAGE]) for n in starts), 4
            )
        assert {it["outcome"] for it in answers} == {"committed"}, answers
        return len(puts)

    def reads(self, size: int) -> int:
        asked: list[int] = []

        def calls(end: float) -> Iterator[Future[Message]]:
            while time.monotonic() < end:
                asked.extend(int(len(self._orders) * random.random() ** 3) for _ in range(size))
                yield self._driver.start(
                    "read", reads=[on_key("doc.get", *place(n)) for n in asked[-size:]]
                )

        with self._timed():
            answers = side_by_side(calls(time.monotonic() + self._options.seconds / 2), 32)
        bodies = [it["body"] for answer in answers for it in answer["results"]]
        return self._check(list(zip(asked, bodies, strict=True)), asked)

    def scans(self, size: int) -> int:
        scan = {"op": "doc.scan", "partition": "agent", "where": "{}", "limit": PAGE}
        with self._timed():
            items = self._driver.call("scan", reads=[scan])["results"]
        return self._check(
            [(it["key"], it["body"]) for it in items], range(0, size * self._options.rows, 2)
        )

    def exports(self, size: int) -> int:
        snapshot = self._auditor.pin("export", seconds=600)
        with self._timed():
            rows = self._driver.call("rows", key="orders", snapshot=snapshot, limit=PAGE)["results"]
        self._auditor.unpin("export")
        return self._check([(it[1], it[2]) for it in rows], range(size * self._options.rows))

    def checkouts(self, size: int) -> int:
        sale = Sale(self._auditor)
        with self._timed():
            tally = finish(
                sale.start(self._driver, size * self._options.callers, self._options.seconds)
            )
        sale.audit(tally)
        if tally["failures"]:
            print(f"{len(tally['failures'])} checkouts failed", file=sys.stderr)
        return int(tally["committed"])


def measure(way: str, options: argparse.Namespace) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        dev(Path(directory) / "cluster", "--shape", options.shape) as cluster,
        Client(cluster.urls, timeout=PATIENCE) as auditor,
        driving(way, cluster) as driver,
    ):
        jobs = Jobs(driver, auditor, [node["pid"] for node in cluster.nodes.values()], options)
        # Checkouts go last, or their orders would be in the exports.
        for group in [jobs.imports, jobs.reads, jobs.scans, jobs.exports], [jobs.checkouts]:
            for warm_up in group:
                warm_up(1)
            for size in SIZES:
                for job in group:
                    count = job(size)
                    wall, own, theirs = (it / count for it in jobs.took)
                    print(
                        f"{way:<10} {job.__name__:<9} {size:>4} {1 / wall:>9,.0f}"
                        f" {1e6 * own:>9.1f} {1e6 * theirs:>10.1f}",
                        flush=True,
                    )


def measure_servers(options: argparse.Namespace) -> None:
    """A plain driver is too slow to load the servers, so this uses the benchmark's generator."""
    print("manners  offered/s  p50 ms  p99 ms cluster µs")
    for manners in MANNERS:
        for size in SIZES:
            with tempfile.NamedTemporaryFile() as report:
                command = [BINARY, "bench", ROOT / "workloads/checkout.toml", "--json", report.name]
                command += ["--shape", options.shape, "--manners", manners, "--accounts=100000"]
                command += [f"--rate-scale={size / 50}", f"--time-scale={options.seconds / 9}"]
                run = subprocess.run(command, capture_output=True, text=True)
                assert run.returncode == 0, run.stdout + run.stderr
                phase = json.load(report)["phases"][-1]
            print(
                f"{manners:<8} {phase['offered_per_s']:>9,.0f} {phase['p50_ms']['bought']:>7.1f}"
                f" {phase['p99_ms']['bought']:>7.1f}"
                f" {phase['per_checkout']['servers_cpu_us']:>10.1f}",
                flush=True,
            )


def main() -> None:
    gc.disable()  # It would go through all the rows again and again.
    parts = [*COMMANDS, *PLAIN, "servers"]
    parser = argparse.ArgumentParser("cargo xtask bench-clients", description=__doc__)
    parser.add_argument("--only", choices=parts, nargs="+", default=parts, help="default: all")
    parser.add_argument("--rows", type=int, default=20_000, help="in the small import")
    parser.add_argument("--callers", type=int, default=200, help="in the small sale")
    parser.add_argument("--seconds", type=float, default=2, help="the length of a sale")
    parser.add_argument("--shape", default="small", help="of the cluster, which is new each time")
    options = parser.parse_args()
    print("Rates are of rows or checkouts, and times are the CPU time for one.")
    print("way        job       size  a second client µs cluster µs")
    for part in options.only:
        if part == "servers":
            measure_servers(options)
        else:
            measure(part, options)


if __name__ == "__main__":
    main()
