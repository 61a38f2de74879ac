#!/usr/bin/env python3
"""Tells apart what a loss costs buyers: the failover, the copies, and the leader's return.

Under load, it destroys a store's host, and then a coordinator's. Nodes are replaced after
5 s of silence, so that a run takes 90 s. It wants a release build and eight quiet cores.
"""

import json
import random
import re
import statistics
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path
from typing import IO, Any

from heal import Cluster
from lifetime import form
from split import main

PHASES = 6
KILLS_AT_S = (25.5, 40.5)
SILENCE_S = 5


def await_start(progress: IO[bytes]) -> float:
    for line in progress:
        if match := re.match(rb"running (\d+)/", line):
            return time.time() - int(match[1])
    sys.exit("The load did not start.")


def logged(cluster: Cluster, words: str) -> list[tuple[float, str]]:
    """When any node logged this, and of which group."""
    text = "".join(log.read_text() for log in cluster.directory.glob("*.log"))
    found = re.findall(rf'^(\S+)Z .*{words}.* group="([^"]+)"', text, re.MULTILINE)
    return sorted((datetime.fromisoformat(f"{at}+00:00").timestamp(), group) for at, group in found)


def copies(cluster: Cluster) -> list[tuple[float, float]]:
    ends, spans = logged(cluster, "the disk is up to date"), []
    for began, group in logged(cluster, "moving a replica"):
        later = [at for at, its in ends if its == group and at > began]
        if not later:
            sys.exit(f"The copy of {group} has not ended.")
        spans.append((began, later[0]))
    return spans


def drill(cluster: Cluster, binary: Path, rate: int) -> dict[str, Any]:
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    hosts, others = ([f"{network}.{first + it}" for it in range(7)] for first in (10, 20))
    cluster.options = [f"--replace-after-s={SILENCE_S}"]
    form(cluster, binary, rate, hosts[:6], others)
    load = cluster.bench(binary, rate, PHASES, False, stderr=subprocess.PIPE)
    try:
        assert load.stderr
        start = await_start(load.stderr)
        for at, host in zip(KILLS_AT_S, (hosts[1], others[1]), strict=True):
            time.sleep(start + at - time.time())
            cluster.kill(cluster.nodes(host))
        load.communicate()
    finally:
        load.kill()
    report: dict[str, Any] = json.loads((cluster.directory / "report.json").read_text())
    p99 = [second["p99_ms"] or 0 for phase in report["phases"] for second in phase["seconds"]]
    spans = {
        "failovers": [(start + at, start + at) for at in KILLS_AT_S],
        "copies": copies(cluster),
        "hand-backs": [(at, at) for at, _ in logged(cluster, "handing back") if at > start],
    }
    seconds = {
        what: [
            it
            for it in range(len(p99))
            if any(began - 1 < start + it <= ended for began, ended in its)
        ]
        for what, its in spans.items()
    }
    calm = [ms for it, ms in enumerate(p99) if all(it not in its for its in seconds.values())]
    usual = statistics.median(calm)
    cluster.note(f"A calm second's p99 is {usual:.0f} ms, and at worst {max(calm):.0f}.")
    for what, its in seconds.items():
        cluster.note(f"With {what}: {', '.join(f'{p99[it]:.0f} ms at {it} s' for it in its)}")
    cost = max(p99[it] for it in seconds["copies"]) / usual
    cluster.note(f"Copies cost {cost:.2f} times the usual.", cost <= 2)
    return report


if __name__ == "__main__":
    main(drill, __doc__)
