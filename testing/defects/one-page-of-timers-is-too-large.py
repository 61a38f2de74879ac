#!/usr/bin/env python3
"""One page of a partition's timers always fits an answer, so `ledgerline timers STORE PARTITION` lists them all.

Each timer repeats its partition's name. That counts towards the 4 MiB that a shard may return, and not towards the 1 MiB
at which a page ends. So with a long name, a lone read gets 413 and the advice to split it, where the page should end.

The control's partition has a short name."""

import subprocess
import sys

sys.dont_write_bytecode = True
from cluster import BINARY, Cluster, kv, require, run

COMMITS, EACH = 6, 1_500


def listed(cluster, partition):
    timer = {
        "op": "timer.set",
        "store": "seats",
        "partition": partition,
        "after_ms": 3_600_000,
        "ops": [kv("delete", "gala", key="1")],
    }
    for commit in range(COMMITS):
        cluster.must_commit([{**timer, "key": f"cart-{commit}-{cart}"} for cart in range(EACH)])
    line = [BINARY, "timers", "seats", partition, "--cluster", cluster.dir / "cluster.toml"]
    result = subprocess.run(line, capture_output=True, text=True, check=False)
    count = result.stdout.count("cart-")
    return (
        count == COMMITS * EACH,
        f"a name of {len(partition)} bytes, and {count} of {COMMITS * EACH} timers listed {result.stderr}".strip(),
    )


def check():
    with Cluster() as cluster:
        right, seen = listed(cluster, "gala")
        require(right, f"control: {seen}")
        print(f"control: {seen}")
        return listed(cluster, "p" * 512)


run(check)
