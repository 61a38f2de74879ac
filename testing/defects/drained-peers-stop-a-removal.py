#!/usr/bin/env python3
"""`host remove` must move a replica whose peers have been drained, or say why it cannot.

Two replicas of a shard have been drained, and the third, which leads, is removed. It hands over only to a fit peer, and is
moved only once it has handed over. `status` calls all of them sound. The control drains nobody."""

import time

from archived import Local, last_line, until
from cluster import require, run, tally


def story(drains):
    with Local("--spares", 1) as cluster:
        leaving, *peers = cluster.groups()["seats-0"]["members"]
        for name in peers if drains else []:
            cluster.must("drain", "--name", name)
        require(until(lambda: cluster.groups()["seats-0"]["leader"] == leaving, 10), "the usual leader does not lead")
        time.sleep(2)
        removal = cluster.operate("host", "remove", leaving, "--timeout-s", 20)
        return removal.returncode == 0 or "drain" in removal.stderr, last_line(removal)


def check():
    right, seen = story(drains=False)
    require(right, f"control: {seen}")
    return tally("a removal never ends", [("its peers are drained", *story(drains=True))])


run(check)
