#!/usr/bin/env python3
"""Shows where some hosts' time went in one span, from the files that watch.py wrote on them.

Each row gives the median host, the one at nine tenths, and the highest with its file's name.
"""

import argparse
import json
import math
from collections import defaultdict
from pathlib import Path
from statistics import fmean, median
from typing import Any

Sample = dict[str, Any]


def shares(samples: list[Sample]) -> dict[str, float]:
    """One host's means. The percentages of its cores add up to 100."""
    cores = samples[0]["cores"]
    machine = {
        key: fmean(sample[key] for sample in samples)
        for key in ("busy", "stolen", "disk_busy", "written_mb", "sent_mb")
    }
    nodes, kernel, queued = (
        fmean(sum(sample[key].values()) for sample in samples)
        for key in ("threads", "kernel", "queued")
    )
    threads: defaultdict[str, float] = defaultdict(float)
    for sample in samples:
        for name, share in sample["threads"].items():
            threads[name] += share / len(samples)
    trips = sorted(ms for sample in samples for ms in sample["round_trips_ms"]) or [math.nan]
    return {
        "% of cores: nodes computing": 100 * (nodes - kernel) / cores,
        "% of cores: nodes' sockets and files": 100 * kernel / cores,
        "% of cores: other programs": 100 * (machine["busy"] - nodes) / cores,
        "% of cores: taken by the hypervisor": 100 * machine["stolen"] / cores,
        "% of cores: idle": 100 * (1 - (machine["busy"] + machine["stolen"]) / cores),
        "% of a core: the busiest thread": 100 * max(threads.values(), default=0),
        "threads queueing for a core": queued,
        "% of time with the disk busy": 100 * machine["disk_busy"],
        "MB/s written": machine["written_mb"],
        "MB/s sent": machine["sent_mb"],
        "bare round trip, median ms": median(trips),
        "bare round trip, p99 ms": trips[math.ceil(0.99 * len(trips)) - 1],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--start", type=float, required=True, help="Unix time")
    parser.add_argument("--seconds", type=float, required=True)
    args = parser.parse_args()
    rows: defaultdict[str, list[tuple[float, str]]] = defaultdict(list)
    for file in args.files:
        samples = map(json.loads, file.read_text().splitlines())
        if within := [it for it in samples if 0 < it["at"] - args.start <= args.seconds]:
            for row, value in shares(within).items():
                rows[row].append((value, file.stem))
    if not rows:
        parser.error("no file has a sample in that span")
    print(f"{'':38}{'half':>8}{'90%':>8}{'highest':>8}")
    for row, hosts in rows.items():
        hosts.sort()
        ranked = (hosts[math.ceil(share * len(hosts)) - 1][0] for share in (0.5, 0.9, 1))
        print(f"{row:38}{''.join(f'{it:8.1f}' for it in ranked)}  {hosts[-1][1]}")


if __name__ == "__main__":
    main()
