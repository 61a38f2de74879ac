"""Measures how many checkouts one process of each client makes in a second, and at what cost."""

import argparse
import os
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

from drivers import COMMANDS, driving
from harness import PATIENCE, dev
from ledgerline import Client
from sale import Sale


def cpu_seconds(pids: Iterable[int]) -> float:
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK")


def measure(language: str, options: argparse.Namespace) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        dev(Path(directory) / "cluster", "--shape", options.shape) as cluster,
        Client(cluster.urls, timeout=PATIENCE) as auditor,
        driving(language, cluster) as driver,
    ):
        nodes = [node["pid"] for node in cluster.nodes.values()]
        for run in range(1 + options.runs):
            sale = Sale(auditor)
            before = time.monotonic(), cpu_seconds([driver.pid]), cpu_seconds(nodes)
            tally = sale.start(driver, options.callers, options.seconds).result()
            after = time.monotonic(), cpu_seconds([driver.pid]), cpu_seconds(nodes)
            sale.audit(tally)
            wall, own, theirs = (
                (b - a) / tally["committed"] for a, b in zip(before, after, strict=True)
            )
            print(
                f"{language:<10} {run or 'warm-up':>7} {1 / wall:>11,.0f} {1e6 * own:>9.1f}"
                f" {1e6 * theirs:>10.1f} {len(tally['failures']):>6}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser("cargo xtask bench-clients", description=__doc__)
    parser.add_argument("--client", choices=COMMANDS, action="append", help="default: all")
    parser.add_argument("--callers", type=int, default=2000, help="checkouts under way at once")
    parser.add_argument("--seconds", type=float, default=5, help="the length of a run")
    parser.add_argument("--runs", type=int, default=3, help="after one to warm up")
    parser.add_argument(
        "--shape", default="small", help="of the cluster, which is new for each client"
    )
    options = parser.parse_args()
    print("Times are CPU time for one checkout. Each run's payments are audited.")
    print("client         run checkouts/s client µs cluster µs failed")
    for language in options.client or COMMANDS:
        measure(language, options)


if __name__ == "__main__":
    main()
