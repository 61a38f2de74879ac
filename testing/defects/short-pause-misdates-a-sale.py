#!/usr/bin/env python3
"""`/v1/timestamps` divides the commits before a second from the rest, also after a pause of under two seconds.

The coordinators are paused for 1.8 s. Sales are sent in the last 0.1 s of that, long after a second has begun.

The control sends the same sales at the same point of a second, without the pause.
"""

import signal
import time
from datetime import UTC, datetime

from cluster import Cluster, in_background, kv, new_id, require, run


def misplaced(cluster, is_paused):
    coordinators = cluster.replicas(None) if is_paused else []
    time.sleep(3.6 - time.time() % 1)
    for node in coordinators:
        node.signal(signal.SIGSTOP)
    time.sleep(1.7)
    sent = time.time()
    sales = [in_background(lambda: cluster.commit([kv("put", "gala", key=new_id(), value="ann")])) for _ in range(9)]
    time.sleep(0.1)
    for node in coordinators:
        node.signal(signal.SIGCONT)
    stamps = [it.result().body["timestamp"] for it in sales if it.result().ok]
    second = cluster.call("GET", f"/v1/timestamps?at={datetime.fromtimestamp(int(sent) - 1, UTC):%Y-%m-%dT%H:%M:%SZ}")
    return sum(second.ok and it < second.body["timestamp"] for it in stamps)


def check():
    with Cluster() as cluster:
        require(not any(misplaced(cluster, False) for _ in range(2)), "control: a sale is misplaced without a pause")
        counts = [misplaced(cluster, True) for _ in range(8)]
        return not any(counts), f"sales of nine that are placed before a second which began 1.3 s before their call: {counts}"


run(check, limit_s=120)
