#!/usr/bin/env python3
"""An overload must end with its cause. After a stoppage of 5.5 s, a load that the cluster carried must be carried again.

It is not, if a second application sends 150 small commits a second through all the coordinators. A gateway that has
owed one answer for 100 ms takes that group for stopped, and tells clients that all eleven are open. A backlog makes
every commit that slow, so all gateways say so, and the Rust client spreads its ids over eleven groups. That costs so
much that commits stay slow, so the gateways go on saying it. Beyond 250 ms the clients' windows shrink too, and
buyers give up while cores are idle.

The cluster is the default twelve on one disk, which takes 4,000 syncs a second, one after another. That is made by a
preloaded library, so that the result does not depend on the machine. The control is the same stoppage without the
second application. Takes eight cores, 15 GB of memory, `cc` and two minutes."""

import sys
import time

sys.dont_write_bytecode = True
from cluster import require, run
from limits_rig import Rig, SharedDisk, Trickle, checkouts, watch

BUYERS, OTHERS, SYNCS = 22_000, 150, 4_000  # each a second
STOPPAGE_S, RECOVERY_S = 5.5, 25
ELEVEN_GROUPS = "coordinators=12,groups=11,seats=2,payments=2,orders=2"


def after_a_stoppage(rig, seconds):
    rig.pause(rig.nodes, STOPPAGE_S)
    time.sleep(RECOVERY_S)
    return watch(rig, seconds)


def check():
    with SharedDisk() as disk, Rig("--shape", ELEVEN_GROUPS, "--coordinator-replicas", "12", tmpfs_gb=14) as rig:
        rig.bench(checkouts([(2, BUYERS // 3), (150, BUYERS)]))
        disk.limit(SYNCS)
        time.sleep(5)
        control = after_a_stoppage(rig, 6)
        print(f"control, {RECOVERY_S} s after a stoppage without the second application: {control}")
        require(control.groups <= 6 and control.gave_up < BUYERS / 10, f"control: this machine is too busy: {control}")
        with Trickle(rig, OTHERS, makes_ids=False):
            print(f"with the second application, and no stoppage: {watch(rig, 8)}")
            seen = after_a_stoppage(rig, 20)
    is_stuck = seen.gave_up >= BUYERS / 10 or seen.groups >= 10 and seen.commit_ms > 2 * control.commit_ms
    return not is_stuck, f"from {RECOVERY_S} to {RECOVERY_S + 20} s after a stoppage with it: {seen}"


run(check, limit_s=200)
