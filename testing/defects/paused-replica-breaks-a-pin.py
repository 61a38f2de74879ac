#!/usr/bin/env python3
"""A pinned snapshot stays readable for `ttl_s`, unless a disk fills (docs/backup.md).

One replica of `seats` is paused for a minute. Meanwhile the coordinators restart in turn, and a snapshot from before the pause
is pinned. The replica wakes to a census from before the pin, and drops the snapshot. Once it leads, reads there get 410.

In the control the faults are the same, but the pin is made before them.
"""

import signal
import time

from cluster import Cluster, in_background, kv, require, run

SEAT = kv("get", "gala/A", key="12")


def leader(cluster, name):
    for _ in range(40):
        status = cluster.call("GET", "/v1/status").body
        id = next((it["leader"] for it in status.get("groups", []) if it["name"] == name), None)
        if id is not None:
            name = next(it["name"] for it in status["nodes"] if id in (it["id"], it["name"]))
            return next(it for it in cluster.nodes if it.name == name)
        time.sleep(0.25)
    require(False, f"{name} has no leader")


def trial(cluster, pins_first):
    def pin():
        reply = cluster.call("PUT", "/v1/pins/report", {"ttl_s": 3600, "snapshot": snapshot})
        require(reply.ok, f"the pin got {reply}")

    cluster.must_commit([kv("put", "gala/A", key="12", value="ann")])
    snapshot = cluster.read([SEAT]).body["snapshot"]
    cluster.must_commit([kv("put", "gala/A", key="12", value="bob")])
    time.sleep(6)
    sleeper = leader(cluster, "seats-0")
    if pins_first:
        pin()
        time.sleep(1.5)
    sleeper.signal(signal.SIGSTOP)
    time.sleep(2)
    for coordinator in cluster.replicas(None):
        cluster.kill([coordinator])
        cluster.restart([coordinator])
        time.sleep(2.5)
    if not pins_first:
        pin()
    time.sleep(54)
    require(cluster.must_read(SEAT, snapshot=snapshot)["value"] == "ann", "the other replicas lack the snapshot")
    sleeper.signal(signal.SIGCONT)
    time.sleep(4)
    for _ in range(10):
        if (other := leader(cluster, "seats-0")) is sleeper:
            return cluster.read([SEAT], snapshot=snapshot)
        cluster.kill([other])
        time.sleep(2)
        cluster.restart([other])
        time.sleep(2)
    require(False, "the paused replica did not come to lead")


def check():
    with Cluster() as first, Cluster() as second:
        jobs = in_background(lambda: trial(first, True)), in_background(lambda: trial(second, False))
        control, reply = (it.result() for it in jobs)
    require(control.ok, f"control: the read got {control}")
    print("control: the read at the pin was answered")
    require(reply.status in (200, 410), f"the read got {reply}")
    return reply.ok, f"a minute into a pin of an hour, a read at it got {reply}"


run(check, limit_s=170)
