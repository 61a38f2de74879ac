#!/usr/bin/env python3
"""A loss that was cleared days before an upgrade must cost no consumer its cursor. A recent one must.

c05bddb9 ($LEDGERLINE_RELEASED) runs a cluster at version 14, whose log records no loss. A decision group goes on from
one, and the operator clears it. The cluster is later stopped and started on this build. It needs libfaketime.
"""

import glob
import os
import re
import shutil
import time

from cluster import BINARY, kv, require, run, tally
from operated import eventually
from upgraded import Upgraded

RELEASED = os.path.abspath(os.environ.get("LEDGERLINE_RELEASED", "target/released/ledgerline"))


def sell(cluster, row):
    for seat in range(10):
        cluster.must_commit([kv("put", "gala", key=f"{row}{seat}", value="sold")])


def cursor_of(cluster):
    replies = []
    require(eventually(lambda: replies.append(cluster.call("GET", "/v1/changes?after=now")) or replies[-1].ok), "the feed gives no cursor")
    return replies[-1].body["through"]


def lose_a_decision_group(cluster):
    coordinators = [name for name in cluster.nodes() if name.startswith("coordinator")]
    cluster.kill(*coordinators)
    for name in coordinators:
        shutil.rmtree(cluster.dir / "data" / name / "decision-0")
    cluster.start()
    require(eventually(lambda: cluster.command("vouch", "--name", coordinators[0], "--accept-loss").returncode == 0), "no vouch was taken")
    follow_the_advice(cluster)


def follow_the_advice(cluster):
    for _ in range(20):
        time.sleep(2)
        if (status := cluster.command("status")).returncode == 0:
            return
        if offer := re.search(r"`ledgerline (vouch[^`]*)`", status.stdout) or re.search(r"`ledgerline (losses[^`]*)`", status.stdout):
            cluster.command(*offer[1].split())
    require(False, f"the cluster did not recover: {status.stdout}")


def restart_all(cluster, program):
    cluster.stop(*cluster.children)
    cluster.program = program
    cluster.start()
    follow_the_advice(cluster)


def page_after_an_upgrade(days_later):
    """With no days in between, the cursor is from before the loss."""
    library = glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
    require(library, "libfaketime is not installed")
    with Upgraded(RELEASED, "--decision-groups=1") as cluster:
        file = cluster.dir / "cluster.toml"
        file.write_text(re.sub(r"(?m)^first_version = \d+", "first_version = 14", file.read_text()))
        cluster.form()
        cursor = cursor_of(cluster)
        sell(cluster, "A")
        lose_a_decision_group(cluster)
        for row in "BCDEF":
            sell(cluster, row)
        follow_the_advice(cluster)
        if days_later:
            fake = {"FAKETIME": f"+{days_later}d", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
            cluster.environment |= {"LD_PRELOAD": library[0], "NO_FAKE_STAT": "1", **fake}
            restart_all(cluster, RELEASED)
            cursor = cursor_of(cluster)
        restart_all(cluster, BINARY)
        replies = []
        eventually(lambda: replies.append(cluster.call("GET", f"/v1/changes?after={cursor}")) or 0 < replies[-1].status < 500)
        return replies[-1]


def check():
    old, recent = page_after_an_upgrade(3), page_after_an_upgrade(0)
    return tally("wrong", [("a cursor from days after the loss", old.ok, old), ("one from just before it", recent.rejected, recent)])


run(check, 240)
