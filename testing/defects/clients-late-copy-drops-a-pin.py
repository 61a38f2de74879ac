#!/usr/bin/env python3
"""A pin keeps its snapshot, although an earlier release of that name was sent twice by the client itself.

One program calls `unpin("nightly")` and then `pin("nightly")`, and both succeed. But its coordinator was paused, or the
link to it was slow, so the client has sent the release to another one too. The first copy then releases the new pin.

The control has the same fault, and makes the new pin under another name.
"""

import signal
import time
from itertools import islice

from cluster import Cluster, require, run, tally
from python_client import load
from slow_links import CLIENT, CUT, Links

ledgerline = load()


def is_kept(cluster, urls, hold, name):
    """None if the release was not held up."""
    with ledgerline.Client(urls) as client:
        for _ in range(6):
            client.pin("nightly", seconds=3_600)
        hold(True)
        began = time.monotonic()
        client.unpin("nightly")
        was_held = time.monotonic() - began > 0.4
        pinned = client.pin(name, seconds=3_600)
        hold(False)
        time.sleep(3 if was_held else 0.3)
        return cluster.call("PUT", f"/v1/pins/{name}", {"ttl_s": 3_600}).body["snapshot"] == pinned if was_held else None


def check():
    with Cluster() as cluster:
        nodes = cluster.replicas(None)
        links = Links(cluster, [(CLIENT, node.name) for node in nodes])
        faults = {
            "a slow link": (list(links.urls.values()), lambda node: lambda on: links.set(CLIENT, node.name, CUT if on else 0)),
            "a pause": ([node.url for node in nodes], lambda node: lambda on: node.signal(signal.SIGSTOP if on else signal.SIGCONT)),
        }
        cases = []
        for fault, (urls, hold) in faults.items():
            tries = lambda name: list(islice((it for node in nodes * 12 if (it := is_kept(cluster, urls, hold(node), name)) is not None), 3))
            require(all(tries("another")), f"control: a pin of another name is lost after {fault}")
            kept = tries("nightly")
            require(kept, "the client never chose the coordinator that was held")
            cases.append((fault, all(kept), f"the new pin is gone in {kept.count(False)} of {len(kept)} tries"))
    return tally("faults that drop a pin", cases)


run(check, limit_s=175)
