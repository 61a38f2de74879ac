#!/usr/bin/env python3
"""A pin lasts through renewals, and a call that got 504 may be sent again (docs/backup.md).

A renewal takes its `began`, and is held up, as by a silent coordinator. Meanwhile 1,100 other names are released.
Every copy of the renewal then gets 504, though the cluster is well. The control has 900 releases.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, new_id, require, run, tally


def renew_after(cluster, releases):
    require(cluster.call("PUT", "/v1/pins/report", {"ttl_s": 600}).ok, "no pin")
    body = {"ttl_s": 600, "began": cluster.read([]).body["snapshot"], "timeout_ms": 1_000}
    began = time.monotonic()
    with ThreadPoolExecutor(16) as pool:
        require(all(pool.map(lambda _: cluster.call("DELETE", f"/v1/pins/{new_id()}").ok, range(releases))), "a release failed")
    name = f"after {releases} releases in {time.monotonic() - began:.1f} s"
    statuses = [time.sleep(1) or cluster.call("PUT", "/v1/pins/report", body).status for _ in range(5)]
    return name, 200 in statuses, statuses


def check():
    with Cluster() as cluster:
        require(*tally("control", [renew_after(cluster, 900)]))
        return tally("renewals that never succeed", [renew_after(cluster, 1_100) for _ in range(2)])


run(check)
