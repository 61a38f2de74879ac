#!/usr/bin/env python3
"""Grows the shape `brambleway` during `workloads/peak.toml`. No buyer may wait over a second.

It adds a host, splits the busiest shard, adds a store and removes a host, as lifetime.py does.
With --made-by, that earlier build makes the cluster first, and sells from it.

`--rate 83000` is the whole peak, which takes five minutes, 32 quiet cores and 25 GB of disk.
A lower rate has fewer accounts too.
"""

import json
import math
import random
import subprocess
import time
from pathlib import Path
from typing import Any

from copies import await_start
from heal import ROOT, Cluster
from lifetime import add_spares, found, grow
from split import main

PEAK_RATE, PEAK_ACCOUNTS = 83_000, 30_000_000
STORES = ["seats:kv:17", "payments:ledger:17", "orders:documents:16"]
FIRST_CHANGE_AT_S = 15
LONGEST_WAIT_MS = 1_000


def drill(cluster: Cluster, binary: Path, rate: int) -> dict[str, Any]:
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    new_host, *hosts = (f"{network}.{number}" for number in range(1, 52))
    layout = ["--coordinator-hosts", ",".join(hosts[:12]), "--hosts", ",".join(hosts[12:])]
    layout += ["--coordinators=12", "--coordinator-replicas=5", "--decision-groups=11"]
    found(cluster, binary, rate // 4, layout + [f"--store={it}" for it in STORES])
    add_spares(cluster, hosts[-12:], 1)

    command = [str(binary), "bench", str(ROOT / "workloads/peak.toml"), "--cluster=first.toml"]
    command += [
        f"--rate-scale={rate / PEAK_RATE}",
        f"--accounts={PEAK_ACCOUNTS * rate // PEAK_RATE}",
    ]
    command += ["--yes", "--json=peak.json"]
    load = subprocess.Popen(
        command, cwd=cluster.directory, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
    )
    try:
        assert load.stderr
        start = await_start(load.stderr) - time.time() + time.monotonic()
        time.sleep(start + FIRST_CHANGE_AT_S - time.monotonic())
        grow(cluster, new_host, hosts[12], start)
        end_s = math.ceil(time.monotonic() - start)
        load.communicate()
    finally:
        load.kill()
    report: dict[str, Any] = json.loads((cluster.directory / "peak.json").read_text())
    waits = [second["max_ms"] or 0 for phase in report["phases"] for second in phase["seconds"]]
    cluster.note(f"The changes ended at {end_s} s of {len(waits)}.", end_s <= len(waits))
    cluster.note(f"Each second's longest wait: {' '.join(f'{ms:.0f}' for ms in waits)}")
    longest = max(waits[FIRST_CHANGE_AT_S - 1 : end_s])
    cluster.note(f"The longest during the changes: {longest:.0f} ms", longest <= LONGEST_WAIT_MS)
    return report


if __name__ == "__main__":
    main(drill, __doc__)
