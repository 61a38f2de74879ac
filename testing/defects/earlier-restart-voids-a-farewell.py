#!/usr/bin/env python3
"""A shard whose leader hands over goes on without a decision group that has just failed.

That must hold although a follower was restarted well before the handover, and the shard has been idle since.

The controls are the same handover without that restart, and with a sale after it.
"""

import signal
import time

from cluster import kv, require, run, tally
from disks import wait_until
from slow_links import Shaped

WATCH_S = 15


def trial(restarted, has_sale=False):
    with Shaped("groups=3,seats=1,payments=1,orders=1") as cluster:
        groups = cluster.groups()
        leader, *followers = map(cluster.node, groups["seats-0"]["members"])
        time.sleep(2)
        if restarted is not None:
            cluster.kill([followers[restarted]])
            cluster.restart([followers[restarted]])
        time.sleep(3)
        if has_sale:
            cluster.must_commit([kv("add", "gala", key="sold", delta=1)])
        time.sleep(7)
        require(cluster.leader("seats-0") == leader.name, "the usual leader does not lead")
        cluster.kill([cluster.node(name) for name in groups["decision-2"]["members"][:2]])
        leader.signal(signal.SIGTERM)
        began = time.monotonic()
        time.sleep(0.3)
        serves = wait_until(lambda: cluster.read([kv("get", "gala", key="1")], timeout_ms=500).ok, WATCH_S, 0.05)
        return bool(serves), f"the seats are {'read' if serves else 'still out of reach'} after {time.monotonic() - began:.1f} s"


def check():
    for serves, seen in (trial(None), trial(0, has_sale=True)):
        require(serves, f"control: {seen}")
        print(f"control: {seen}")
    return tally("shards that stopped", [(f"follower {it + 1} was restarted", *trial(it)) for it in (0, 1, 0)])


run(check, limit_s=170)
