#!/usr/bin/env python3
"""A pin must keep its snapshot, although one follower of a shard could not hear the coordinators when it was made.

Only the catalog's census tells a replica of pins. A follower that misses it for `retention.versions_s` drops the old
versions, though it follows its leader all along. Once it leads, reads at the pin get 410, while renewals get 200.

The control is the same change of leader in another store, whose follower was not cut off.
"""

import time

from archived import Local, until
from cluster import doc, kv, require, run
from disks import shorten_retention
from slow_links import CUT, Links


def check():
    with Local() as cluster:
        shorten_retention(cluster, 6)
        pairs = [("seats-0b", node.name) for node in cluster.coordinators]
        links = Links(cluster, pairs)
        write = lambda value: cluster.commit_for_sure([kv("put", "p", key="k", value=value), doc("put", "p", key="k", body=value)])
        write("pinned")
        for pair in pairs:
            links.set(*pair, CUT)
        snapshot = cluster.call("PUT", "/v1/pins/nightly", {"ttl_s": 3600}).body["snapshot"]
        for _ in range(10):
            write("later")
            time.sleep(1)
        for pair in pairs:
            links.set(*pair, 0)
        for shard in "seats-0", "orders-0":
            for seat in "ca":
                cluster.must("drain", "--name", shard + seat)
            require(until(lambda: cluster.groups().get(shard, {}).get("leader") == shard + "b", 40), f"{shard}b does not lead")
        write("last")
        control, trial = (cluster.read([get("get", "p", key="k")], snapshot=snapshot) for get in (doc, kv))
        require(control.ok and control.body["results"][0]["body"] == "pinned", f"the control got {control}")
        renewal = cluster.call("PUT", "/v1/pins/nightly", {"ttl_s": 3600})
        return trial.ok and trial.body["results"][0]["value"] == "pinned", f"the renewal gets {renewal.status}, and a read at the pin {trial}"


run(check, limit_s=150)
