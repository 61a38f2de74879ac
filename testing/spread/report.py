#!/usr/bin/env python3
"""Sums up the files that watch.py wrote on some hosts, with one line for each span of time."""

import argparse
import json
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean, quantiles
from typing import Any

Sample = dict[str, Any]


def describe(hosts: list[list[Sample]]) -> str:
    busy, stolen, packets = (
        [fmean(sample[key] for sample in samples) for samples in hosts]
        for key in ("busy", "stolen", "packets")
    )
    threads: defaultdict[str, float] = defaultdict(float)
    for samples in hosts:
        for sample in samples:
            for name, share in sample["threads"].items():
                threads[name] += share / len(samples)
    busiest = ", ".join(
        f"{name.rsplit(' ', 1)[0]} {share:.2f}" for name, share in Counter(threads).most_common(3)
    )
    trips = [ms for samples in hosts for sample in samples for ms in sample["round_trips_ms"]]
    cuts = quantiles(trips, n=100, method="inclusive") if len(trips) > 1 else [float("nan")] * 99
    return (
        f"{sum(busy):5.1f} {sum(threads.values()):5.1f} {max(busy):5.1f} {max(stolen):6.2f}"
        f" {max(packets):8.0f} {cuts[49]:5.1f} {cuts[98]:5.1f}  {busiest}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--span", type=int, default=5, help="seconds")
    args = parser.parse_args()
    spans: defaultdict[int, defaultdict[Path, list[Sample]]] = defaultdict(
        lambda: defaultdict(list)
    )
    for file in args.files:
        for line in file.read_text().splitlines():
            sample = json.loads(line)
            spans[int(sample["at"]) // args.span * args.span][file].append(sample)
    print("           cores, in all  on the worst host  round trip, ms")
    print("time        busy nodes  busy stolen  packets   p50   p99  busiest threads")
    for start, hosts in sorted(spans.items()):
        print(start, describe(list(hosts.values())))


if __name__ == "__main__":
    main()
