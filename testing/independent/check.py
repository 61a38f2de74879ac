#!/usr/bin/env python3
"""Records a Ledgerline cluster under load and faults, and checks the record against its promises.

Exits with 0 only if every promise held.
"""

import argparse
import asyncio
import gc
import json
import os
import random
import resource
import shutil
import sys
import tempfile
from pathlib import Path

import firewall
import limit_selftest
import probes
import report
import selftest
from ambushes import Ambushes
from beside import Bench, Limits
from checkers import judge
from client import Client
from cluster import Cluster, Stuck
from fives import Fives
from harder import HarderWorkload
from history import History
from machines import Machines, faketime
from operators import Operators
from outages import Outages
from tables import Tables
from tunnels import Tunnels
from volume import enter_own_mounts

# Each has runs of its own, so that no fault mends what another suite's left before it is seen.
SUITES = {
    "failures": (Ambushes, "faults"),
    "operators": (Operators, "later faults"),
    "machines": (Machines, "later faults"),
    "outages": (Outages, "outages"),
    "fives": (Fives, "fives"),
    "tables": (Tables, "tables"),
}


async def exercise(cluster, options):
    if options.versions_s:
        await cluster.keep_versions_for(options.versions_s)
    await (cluster.install_firewall() if options.firewall else cluster.install_proxies())
    groups = await cluster.sound_groups()
    workload = HarderWorkload(cluster, random.Random(f"load {options.seed}"), groups)
    await workload.set_up()
    forbidden = await probes.forbidden_requests(cluster) if options.secure else []
    limits = options.limits and Limits(cluster, options.seed)
    if limits:
        await limits.start()
    bench = options.bench and Bench(cluster, options.binary, options.bench.split())
    if bench:
        await bench.start()
    load = asyncio.gather(
        workload.run(options.rate),
        workload.write_everywhere(),
        workload.read_everywhere(),
        workload.insist(),
        workload.overflow(random.Random(f"overflow {options.seed}")),
        workload.watch_locks(),
        probes.send_bad_input(workload),
        probes.send_forbidden(workload, forbidden),
    )
    try:
        await asyncio.sleep(1)
        suite, salt = SUITES[options.suite]
        faults = suite(cluster, random.Random(f"{salt} {options.seed}"), workload)
        await faults.run(options.rounds, options.only)
    finally:
        cluster.client.mark("load_ends", load=os.getloadavg()[0])
        workload.stopping = True
        await load
    await workload.settle_the_rest()
    if limits:
        await limits.finish()
    if bench:
        await bench.finish()
    await cluster.kill(cluster.all)
    await cluster.start(cluster.all)
    await cluster.sound_groups()
    await workload.look_up_a_sample(5000)
    await workload.read_everything()
    await asyncio.gather(*map(cluster.note_digests, groups))


def make_record(options, directory):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    gc.set_threshold(50_000, 50, 1000)  # A full collection would stall every client.
    if options.firewall:
        firewall.enter_own_network()
    if options.suite == "machines":
        faketime()  # Complains now, rather than in the middle of the run.
        enter_own_mounts()
    replicas = 5 if options.suite == "fives" else 3
    cluster = Cluster(
        options.binary, directory / "cluster", options.shape, options.secure, replicas
    )
    tunnels = Tunnels(cluster.ca_file) if options.secure else None
    with (directory / "record.jsonl").open("w") as record:
        cluster.client = Client(record, token=cluster.token, tunnels=tunnels)
        try:
            asyncio.run(exercise(cluster, options))
        except* Stuck as trouble:
            cluster.client.mark("trouble", detail=repr(trouble.exceptions))
        finally:
            cluster.close()
            cluster.note_halts()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default="target/release/ledgerline")
    add("--shape", default="small")
    add("--suite", choices=SUITES, default="failures", help="which faults; `machines` needs root")
    add("--rounds", type=int, default=1, help="how often to make each kind of fault")
    add("--only", nargs="+", metavar="FAULT", help="make only these")
    add("--seed", type=int, default=1, help="chooses faults and requests, but not their timing")
    add("--rate", type=int, default=1500, help="visits a second")
    add("--versions-s", type=int, help="keep versions so briefly that snapshots expire")
    add("--secure", action="store_true", help="with TLS and tokens")
    add("--firewall", action="store_true", help="cut links with nftables, on any shape; needs root")
    add("--bench", metavar="ARGUMENTS", help="run `ledgerline bench` beside the usual clients")
    add("--limits", action="store_true", help="add clients that work at the API's limits")
    add("--keep", action="store_true", help="keep the record even if all is well")
    add("--record", type=Path, help="check this record instead of making one")
    options = parser.parse_args()
    options.binary = options.binary.resolve()
    return options


def main():
    options = parse_options()
    selftest.run()
    limit_selftest.run()
    directory = None
    if not options.record:
        directory = Path(tempfile.mkdtemp(prefix="ledgerline-independent-"))
        make_record(options, directory)
    path = options.record or directory / "record.jsonl"
    with path.open() as record:
        history = History(map(json.loads, record))
    verdicts = judge(history)
    print(report.describe(history, verdicts))
    violated = any(violations for _, violations in verdicts.values())
    if violated or options.keep:
        print(f"The record is {path}")
    elif directory:
        shutil.rmtree(directory)
    print("VIOLATED" if violated else "Every promise that was checked held.")
    return int(violated)


if __name__ == "__main__":
    sys.exit(main())
