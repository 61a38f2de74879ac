#!/usr/bin/env python3
"""Splits each store's only shard under load, merges two halves, and reports what buyers saw.

With --made-by, that earlier build makes and fills the cluster first.
It takes three minutes, and wants a release build and six quiet cores.
"""

import argparse
import json
import random
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from heal import MISSED, PHASE_S, Cluster

CHANGES = ["split payments-0", "split seats-0", "split orders-0", "merge payments-1 payments-2"]


def drill(cluster: Cluster, binary: Path, rate: int) -> dict[str, Any]:
    network, maker = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}", cluster.binary
    hosts = [f"{network}.{number}" for number in range(1, 4)]
    stores = ["--store=seats:kv:1", "--store=payments:ledger:1", "--store=orders:documents:1"]
    cluster.run("init", "--hosts", ",".join(hosts), *stores)
    shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "first.toml")
    cluster.start()
    cluster.bootstrap()
    if maker != binary:
        cluster.bench(maker, rate, 1, True).wait()
        cluster.kill(list(cluster.children))
        cluster.binary = binary
        cluster.start()
        cluster.insist("status")
    for host in hosts:
        cluster.run("host", "add", host, "--spares=4")
    cluster.start()
    load, start = cluster.bench(binary, rate, 12, False), time.monotonic()
    time.sleep(25)
    for change in CHANGES:
        files = cluster.directory.glob(f"*/{change.split()[1]}/run-*")
        mib, began = sum(file.stat().st_size for file in files) / 3 / 2**20, time.monotonic()
        cluster.run("shard", *change.split())
        took = time.monotonic() - began
        print(f"{began - start:4.0f} s: {change}, {mib:.0f} MiB, took {took:.1f} s", flush=True)
        time.sleep(5)
    load.wait()
    report: dict[str, Any] = json.loads((cluster.directory / "report.json").read_text())
    return report


def conclude(report: dict[str, Any], findings: Sequence[str] = ()) -> None:
    for number, phase in enumerate(report["phases"]):
        p99, longest = phase["p99_ms"]["bought"], max(filter(None, phase["max_ms"].values()))
        waits = f"p99 {p99:.1f} ms, longest {longest:.0f} ms"
        print(f"{number * PHASE_S:4} s: {waits}, {phase['gave_up']} gave up")
    gave_up = sum(phase["gave_up"] for phase in report["phases"])
    print(*findings, f"In all, {gave_up} gave up. The audit {report['audit']}.", sep="\n")
    has_missed = any(it.startswith(MISSED) for it in findings)
    sys.exit(report["audit"] != "passed" or gave_up > 0 or has_missed)


def main(drill: Callable[[Cluster, Path, int], dict[str, Any]], about: str | None) -> None:
    parser = argparse.ArgumentParser(description=about)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--made-by", type=Path)
    parser.add_argument("--rate", type=int, default=10_000, help="checkouts a second")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as directory:
        cluster = Cluster(Path(directory), (options.made_by or options.binary).resolve())
        try:
            report = drill(cluster, options.binary.resolve(), options.rate)
        finally:
            cluster.kill(list(cluster.children))
    conclude(report, cluster.findings)


if __name__ == "__main__":
    main(drill, __doc__)
