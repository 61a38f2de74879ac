#!/usr/bin/env python3
"""Sales must go on within five seconds of a fault, on disks on which they did before frames were sealed.

Each sync is delayed by `strace`. In one case all the machines return from a power cut. In the other the decision group's
leader falls silent, in a cluster that $LEDGERLINE_RELEASED has made and whose upgrade is not finished. The controls have quick disks."""

import os
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, in_background, kv, require, run, tally
from old_disks import Coordinators

RELEASED = os.path.abspath(os.environ.get("LEDGERLINE_RELEASED", "target/released/ledgerline"))
PROMISED_S = 5


class Slow(Coordinators):
    def __init__(self, maker):
        super().__init__(5)
        self.maker = maker

    def _spawn(self, command, **options):
        return super()._spawn([self.maker, *command[1:]] if command[1] == "dev" else command, **options)

    def slow_down(self, sync_ms):
        self.kill(self.nodes)
        strace = ["strace", "-Dfqq", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=fsync,fdatasync"]
        for node in self.nodes:
            node.command = [*strace, "-e", f"inject=fsync,fdatasync:delay_exit={sync_ms}ms", BINARY, *node.command[1:]]
        self.start(self.nodes)
        require(self.time_to_sell() < 25, "nothing is sold before the fault")
        time.sleep(5)

    def replica(self, node):
        self.coordinator = node
        return self.call("GET", "/v1/node").body.get("replicas")

    def time_to_sell(self, without=None):
        self.coordinator = next(node for node in self.replicas(None) if node is not without)
        start = time.monotonic()
        while time.monotonic() - start < 25 and not self.commit([kv("put", "block", key="1", value="ann")], timeout_ms=15_000).ok:
            time.sleep(0.02)
        return time.monotonic() - start


def power_cut(sync_ms):
    with Slow(BINARY) as cluster:
        cluster.slow_down(sync_ms)
        cluster.cut_power(cluster.nodes)
        cluster.start(cluster.nodes)
        return cluster.time_to_sell()


def silent_leader(sync_ms):
    with Slow(RELEASED) as cluster:
        cluster.slow_down(sync_ms)
        name = next(group["leader"] for group in cluster.groups().values() if group["kind"] == "decision")
        require(name, "there is no leader before the fault")
        leader = next(node for node in cluster.nodes if node.name == name)
        leader.signal(signal.SIGSTOP)
        return cluster.time_to_sell(without=leader)


def check():
    require(shutil.which("strace") and os.access(RELEASED, os.X_OK), "this needs strace and $LEDGERLINE_RELEASED")
    for fault in (power_cut, silent_leader):
        took = fault(1)
        require(took < PROMISED_S, f"control: {fault.__name__} took {took:.1f} s")
        print(f"control: {fault.__name__} took {took:.1f} s")
    jobs = {
        "a power cut, with syncs of 180 ms": in_background(lambda: power_cut(180)),
        "a silent leader before `upgrade finish`, with syncs of 500 ms": in_background(lambda: silent_leader(500)),
    }
    return tally("sales stopped for too long", [(name, job.result() < PROMISED_S, f"{job.result():.1f} s") for name, job in jobs.items()])


run(check, limit_s=90)
