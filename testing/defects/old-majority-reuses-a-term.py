#!/usr/bin/env python3
"""A group with one current disk must serve again once the operator has done as `status` says.

Two coordinators come back on backups while the third is away, and elect a leader in a term that the
true history also has. When the third returns they keep their false entry, and their group stays down.
"""

import time

from cluster import run
from restores import Restored


def check():
    with Restored() as cluster:
        nodes = cluster.replicas(None)
        old, current = nodes[:2], nodes[2:]
        cluster.start_selling()
        time.sleep(1)
        backups = [cluster.copy(node, "old") for node in old]
        time.sleep(1.5)
        cluster.use_up_terms("decision-0")
        cluster.stop_selling()

        cluster.cut_power(current)
        cluster.boot_from(old, backups)
        time.sleep(2)
        cluster.operate("vouch", "--rebooted", "--yes")
        time.sleep(3)
        cluster.restart(current)
        return cluster.follow_status()


run(check, limit_s=90)
