#!/usr/bin/env python3
"""Puts one selling cluster through all its changes, and reports what buyers saw.

It adds a host and a store, splits the busiest shard, and removes a host. It destroys a store's
host and a coordinator, twice. Then it reboots every other host in turn. At last one shard loses
a replica while another reboots. Nobody vouches for anything. The hosts are loopback addresses,
and a reboot is a kill that loses the witnesses.

With --made-by, that earlier build makes and fills the cluster first.
It takes four minutes, and wants a release build and six quiet cores.
"""

import json
import math
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from heal import PHASE_S, WHOLE_WITHIN_S, Cluster
from split import main

PHASES = 16
SERVES_WITHIN_S = 5


@contextmanager
def timed(cluster: Cluster, what: str, start: float, limit_s: float = math.inf) -> Iterator[None]:
    began = time.monotonic()
    yield
    took = time.monotonic() - began
    cluster.note(f"{began - start:4.0f} s: {what} took {took:.1f} s", took <= limit_s)
    # So that the seconds' waits can be told apart.
    time.sleep(4)


def until(is_so: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WHOLE_WITHIN_S
    while not is_so():
        if time.monotonic() > deadline:
            sys.exit("The cluster has not recovered.")
        time.sleep(0.1)


def status(cluster: Cluster) -> Any:
    asked = subprocess.run([cluster.binary, "status", "--json"], capture_output=True, check=False)
    return json.loads(asked.stdout)


def busiest_shard(cluster: Cluster) -> Any:
    now = status(cluster)
    replicas = [it for node in now["nodes"] for it in (node["status"] or {}).get("replicas", [])]
    busiest = max(replicas, key=lambda it: it["work"].get("shard", {}).get("staged", 0))
    return next(group for group in now["groups"] if group["id"] == busiest["group"])


def serves(cluster: Cluster, shard: str) -> bool:
    return any(it["name"] == shard and it["leader"] for it in status(cluster)["groups"])


def reboot(cluster: Cluster, names: list[str]) -> None:
    cluster.kill(names)
    for name in names:
        for witness in cluster.directory.glob(f"ledgerline-*/*/{name}.*"):
            witness.unlink()
        cluster.start_node(name)


def form(cluster: Cluster, binary: Path, rate: int, hosts: list[str], others: list[str]) -> None:
    stores = ["--store=seats:kv:2", "--store=payments:ledger:2", "--store=orders:documents:2"]
    places = ["--hosts", ",".join(hosts), "--coordinator-hosts", ",".join(others)]
    sizes = [f"--coordinators={len(others)}", "--coordinator-replicas=5", "--decision-groups=3"]
    found(cluster, binary, rate, [*places, *sizes, *stores])
    add_spares(cluster, hosts, 4)


def found(cluster: Cluster, binary: Path, rate: int, layout: list[str]) -> None:
    """Leaves it running on `binary`. If another build makes it, that one sells first."""
    options = cluster.options
    cluster.options = options if cluster.binary == binary else []
    cluster.run("init", *layout)
    shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "first.toml")
    cluster.start()
    cluster.bootstrap()
    if cluster.binary != binary:
        cluster.bench(cluster.binary, rate, 1, True).wait()
        cluster.kill(list(cluster.children))
        cluster.binary, cluster.options = binary, options
        cluster.start()
        cluster.insist("status")


def add_spares(cluster: Cluster, hosts: list[str], each: int) -> None:
    for host in hosts:
        cluster.run("host", "add", host, f"--spares={each}")
    cluster.start()


def grow(cluster: Cluster, new_host: str, old_host: str, start: float) -> None:
    shard = busiest_shard(cluster)["name"]
    account = cluster.run("id").strip()
    ops: list[dict[str, Any]] = []
    reads = []
    for name in (f"{account}-{number}" for number in range(12)):
        seat, order = (
            {"store": store, "partition": name, "key": "1"} for store in ("seats", "orders")
        )
        payer = {"store": "payments", "account": name}
        ops += [{"op": "kv.put", "if": "absent", "value": "ann", **seat}]
        ops += [{"op": "doc.put", "body": {}, **order}, {"op": "ledger.open", **payer}]
        reads += [{"op": "kv.get", **seat}, {"op": "doc.get", **order}]
        reads += [{"op": "ledger.balance", **payer}]
    (cluster.directory / "sale.json").write_text(json.dumps({"id": account, "ops": ops}))
    sell = partial(cluster.run, "send", "sale.json", "--json")

    def read(**options: str) -> Any:
        (cluster.directory / "reads.json").write_text(json.dumps({"reads": reads, **options}))
        return json.loads(cluster.run("read", "--file", "reads.json", "--json"))

    before, outcome, after = read() | {"stale": True}, sell(), read()
    with timed(cluster, "adding a host", start):
        cluster.run("host", "add", new_host, "--spares=7")
        cluster.start(new_host)
    for change in (f"shard split {shard}", "store add gifts:kv:1", f"host remove {old_host}"):
        with timed(cluster, change, start):
            cluster.run(*change.split())
    again = [read(snapshot=it["snapshot"]) for it in (before, after)]
    if again != [before, after] or sell() != outcome:
        sys.exit(f"An answer has changed: {[before, after, outcome]} is now {[*again, sell()]}")


def drill(cluster: Cluster, binary: Path, rate: int) -> dict[str, Any]:
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    hosts, others = ([f"{network}.{first + it}" for it in range(7)] for first in (10, 20))
    form(cluster, binary, rate, hosts[:6], others)
    load, start = cluster.bench(binary, rate, PHASES, False), time.monotonic()
    try:
        time.sleep(18)
        grow(cluster, hosts[6], hosts[0], start)
        for lost in (1, 2):
            with timed(cluster, "healing", start):
                cluster.destroy(f"(?:{hosts[lost]}|{others[lost]})")
        with timed(cluster, "rebooting every other host", start):
            for host in hosts[3:] + others[:1] + others[3:]:
                reboot(cluster, cluster.nodes(host))
                until(lambda: cluster.is_whole_without([]))
                time.sleep(1)
        shard = busiest_shard(cluster)
        dead, rebooted = shard["leader"], max(set(shard["members"]) - {shard["leader"]})
        with timed(
            cluster, "serving with one replica dead and one rebooted", start, SERVES_WITHIN_S
        ):
            cluster.kill([dead])
            reboot(cluster, [rebooted])
            until(lambda: serves(cluster, shard["name"]))
        if time.monotonic() - start > PHASES * PHASE_S:
            sys.exit("The load has ended too soon.")
        load.wait()
    finally:
        load.kill()
    report: dict[str, Any] = json.loads((cluster.directory / "report.json").read_text())
    for number, phase in enumerate(report["phases"]):
        waits = " ".join(f"{second['p99_ms'] or 0:5.0f}" for second in phase["seconds"])
        print(f"{number * PHASE_S:4} s: each second's p99 in ms: {waits}")
    return report


if __name__ == "__main__":
    main(drill, __doc__)
