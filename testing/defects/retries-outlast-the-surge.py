#!/usr/bin/env python3
"""Buyers resend what has no answer within a second, and give up after ten. A surge of 6 s comes, with no fault.
Overload must end with the load: from 20 s after the surge, nine buyers in ten must be served, as before it.
The nodes share two cores, and the generator needs four more."""

import json
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from cluster import BINARY, Cluster, require, run, tally

STEADY, SURGE, CALM_S, RECOVERY_S, PATIENCE_S = 9_000, 60_000, 45, 20, 10
PEAK = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../workloads/peak.toml")
PHASES = [(5, STEADY), (6, SURGE), (CALM_S, STEADY)]


def check():
    cores = sorted(os.sched_getaffinity(0))
    require(len(cores) >= 6, "this needs six cores")
    os.sched_setaffinity(0, cores[:2])
    with Cluster() as cluster:
        os.sched_setaffinity(0, cores[2:])
        workload, report = cluster.dir / "workload.toml", cluster.dir / "report.json"
        phases = "".join(f"[[phase]]\nseconds = {s}\nrate = {rate}\nreads = {rate // 10}\n" for s, rate in PHASES)
        workload.write_text(open(PEAK).read().split("[[phase]]")[0] + phases)
        command = [BINARY, "bench", workload, "--cluster", cluster.dir / "cluster.toml", "--json", report]
        command += "--accounts 200000 --manners retry --clients 10".split()
        require(cluster._spawn(command, stdout=subprocess.DEVNULL).wait() == 0, "the benchmark or its audit failed")
        before, _, after = json.loads(report.read_text())["phases"]

    usual = before["seconds"][1:4]
    require(all(second["p99_ms"] < 500 for second in usual), "control: the nodes cannot carry the steady load")
    usual = sum(second["bought"] for second in usual) / len(usual)
    # The last buyers have the cluster to themselves.
    judged = after["seconds"][RECOVERY_S : CALM_S - PATIENCE_S]
    require(all(second["generator_late_p99_ms"] < 500 for second in judged), "control: the generator ran late")
    print(f"control: {usual:.0f} bought a second before the surge, and the generator kept up after it")
    print("bought in each second after it:", *(second["bought"] for second in after["seconds"]))
    bought = sum(second["bought"] for second in judged) / len(judged)
    seen = f"{bought:.0f} a second; {after['gave_up']} who came after the surge gave up"
    return tally("collapses", [(f"sales from {RECOVERY_S} s on", bought >= 0.9 * usual, seen)])


run(check, limit_s=170)
