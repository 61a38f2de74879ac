#!/usr/bin/env python3
"""A change that was cancelled "stays so, however long a link holds up a copy of it" (docs/growing.md).

A coordinator takes a node's removal while its links to the other two hold their data for 1.5 s. The operator hangs up,
and cancels the removal through another coordinator (200). The links recover, and the removal gets the later timestamp.

The control has the same hold, and cancels through the same coordinator.
"""

import http.client
import time

from cluster import encode, in_background, memory_mb, require, run
from slow_links import CUT, Links, Shaped


class WithSpares(Shaped):
    def _spawn(self, command, **options):
        return super()._spawn(command + (["--spares", "4"] if command[1] == "dev" else []), **options)


def story(cluster, links, pairs, name, canceller):
    for pair in pairs:
        links.set(*pair, CUT)
    removal = http.client.HTTPConnection(*cluster.node(pairs[0][0]).address)
    removal.request("POST", "/v1/layout/removals", encode({"host": name}))
    time.sleep(0.9)
    removal.close()
    time.sleep(0.1)
    cluster.coordinator = cluster.node(canceller)
    cancellation = in_background(lambda: cluster.call("POST", "/v1/layout/removals", {"host": name, "cancel": True}))
    time.sleep(0.5)
    for pair in pairs:
        links.set(*pair, 0)
    require(cancellation.result().ok, f"the cancellation got {cancellation.result()}")
    time.sleep(15)
    runs = memory_mb(cluster.node(name).pid, "VmRSS") > 0
    return runs, f"the cancellation got 200, and {name} {'runs' if runs else 'has been removed'}"


def check():
    with WithSpares("small") as cluster:
        # `Links` knows no spares, and they need no proxy.
        spares = [node for node in cluster.nodes if node.name.startswith("spare")]
        cluster.nodes = [node for node in cluster.nodes if node not in spares]
        cluster.cleanup.callback(cluster.kill, spares)
        leader, second, gateway = cluster.groups()["catalog"]["members"]
        pairs = [(gateway, leader), (gateway, second)]
        links = Links(cluster, pairs)
        time.sleep(5)
        is_kept, seen = story(cluster, links, pairs, "orders-0c", gateway)
        require(is_kept, f"control: {seen}")
        return story(cluster, links, pairs, "seats-0c", leader)


run(check, limit_s=150)
