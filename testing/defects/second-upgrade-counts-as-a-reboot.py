#!/usr/bin/env python3
"""A restart without a reboot must go straight back to work, also when it repeats an upgrade that was rolled back.

This build ends a witness with its file's birth. 372662da overwrote only the record before that,
whose length varies. After a shorter one its successor read the birth from the wrong offset, and took the file for a copy.
With another coordinator away, nothing was then served without a vouch. The rollback here is to c05bddb9 ($LEDGERLINE_RELEASED).
In the control the node is restarted on this build."""

import os
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, kv, require, run, tally
from disks import wait_until
from old_disks import Coordinators

RELEASED = os.path.abspath(os.environ.get("LEDGERLINE_RELEASED", "target/released/ledgerline"))
ROUNDS = 12


class OfTheRelease(Coordinators):
    def _spawn(self, command, **options):
        return super()._spawn([RELEASED, *command[1:]] if command[1] == "dev" else command, **options)

    def sells_after_a_restart(self, node, program):
        self.kill([node])
        node.command[0] = program
        self.start([node])
        return wait_until(lambda: self.commit([kv("put", "block", key="2", value="x")], timeout_ms=1000).ok, 12)


def story(between):
    with OfTheRelease(3) as cluster:
        node, away = cluster.others
        cluster.kill([away])
        require(cluster.sells_after_a_restart(node, BINARY), "nothing sells after the first upgrade")
        for number in range(1, ROUNDS + 1):
            require(cluster.sells_after_a_restart(node, between), "nothing sells after the rollback")
            time.sleep(0.3)
            if not cluster.sells_after_a_restart(node, BINARY):
                standings = [it["standing"] for it in cluster.call("GET", "/v1/node").body["replicas"]]
                return False, f"in round {number} nothing sells for 12 s, and the node's replicas stand as {standings}"
        return True, f"sales go on in {ROUNDS} rounds"


def check():
    require(os.access(RELEASED, os.X_OK), "set LEDGERLINE_RELEASED to a build of c05bddb9")
    right, seen = story(BINARY)
    require(right, f"control: {seen}")
    print(f"control, without a rollback: {seen}")
    return tally("a restart stopped the cluster", [("rolled back and upgraded again", *story(RELEASED))])


run(check, limit_s=170)
