#!/usr/bin/env python3
"""The mirror fills its database, whatever another mirror does in another database.

Every mirror calls its pin `mirror`, and releases that before and after its copy. So one that starts while another
is copying takes that one's pin away, and it dies of an expired snapshot. A pause stands for a long copy here.

The control is the same pause without the second mirror.
"""

import signal
import time

from archived import Local
from cluster import kv, require, run
from disks import shorten_retention
from mirrored import has_copied, postgres, query, start_mirror, until

VERSIONS_S = 6
IS_COPYING = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'INSERT INTO seats%'"


def failure_of_a_long_copy(cluster, has_rival):
    with postgres("-E", "UTF8") as ours, postgres("-E", "UTF8") as theirs:
        mirror = start_mirror(cluster, ours)
        require(until(lambda: query(ours, IS_COPYING) == [(1,)], 15), "the copy did not begin")
        mirror.send_signal(signal.SIGSTOP)
        require(not has_copied(ours), "the copy ended too soon")
        if has_rival:
            start_mirror(cluster, theirs)
            require(until(lambda: has_copied(theirs), 25), "the second mirror did not copy")
        for number in range(VERSIONS_S + 4):
            cluster.commit_for_sure([kv("put", "sales", key="last", value=str(number))])
            time.sleep(1)
        mirror.send_signal(signal.SIGCONT)
        require(until(lambda: has_copied(ours) or mirror.poll() is not None, 25), "the mirror neither copied nor ended")
        return None if mirror.poll() is None else mirror.stderr.read().splitlines()[-1]


def check():
    with Local() as cluster:
        shorten_retention(cluster, VERSIONS_S)
        for block in range(30):
            cluster.commit_for_sure([kv("put", f"gala/{block}", key=str(seat), value="sold") for seat in range(1_000)])
        require(not failure_of_a_long_copy(cluster, False), "a lone mirror failed")
        failure = failure_of_a_long_copy(cluster, True)
        return not failure, f"beside a second mirror, the first {f'died of {failure}' if failure else 'made its copy'}"


run(check, limit_s=88)
