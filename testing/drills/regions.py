#!/usr/bin/env python3
"""Stretches `init`'s layout over three regions, and measures checkouts, moves and losses.

Buyers in each region call a coordinator there. A lost region falls silent, and returns with empty
disks. With --capacity, it instead pushes the cluster to its limit, with and without its home.
It takes two minutes, and wants a release build and four quiet cores, but no root.
"""

import argparse
import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from itertools import combinations, pairwise, takewhile
from pathlib import Path
from typing import Any, NamedTuple

from delaying import Route, address_of, listen, serve
from heal import MISSED, ROOT, Cluster

REGIONS = ["east", "mid", "west"]
STORES = ["--store=seats:kv:1", "--store=payments:ledger:1", "--store=orders:documents:1"]
NODE = r'name = "(.*)"\npeer = "(.*)"\napi = "(.*)"\nzone = "(.*)"'
GATHERS_WITHIN_S = 60
BUYERS_IN_A_REGION = 2
Json = dict[str, Any]


class Sale(NamedTuple):
    region: str
    began: float
    ended: float
    key: str


class Stretched(Cluster):
    """Each region has a cluster file of its own, in which the others' addresses are proxies."""

    def stretch(self, round_trips_ms: list[float], coordinators: int, homes: str) -> None:
        hosts = ",".join(f"127.0.1.{at + 1}@{REGIONS[at % 3]}" for at in range(coordinators))
        options = [f"--coordinators={coordinators}", f"--decision-groups={coordinators - 1}"]
        options += ["--spares=0", *STORES]
        self.run("init", "--insecure", "--hosts", hosts, *options, *["--home", homes] * bool(homes))
        text = (self.directory / "cluster.toml").read_text()
        nodes = re.findall(NODE, text)
        self.region_of = {name: zone for name, _, _, zone in nodes}
        held = {it: listen() for _, peer, api, _ in nodes for it in (peer, api)}
        real = {it: address_of(listener) for it, listener in held.items()}
        self.peers = {name: real[peer] for name, peer, _, _ in nodes}
        self.apis = {name: real[api] for name, _, api, _ in nodes}
        pairs = map(frozenset, combinations(REGIONS, 2))
        trips = dict(zip(pairs, round_trips_ms, strict=True))
        routes, dead_end = [], listen()
        for region in REGIONS:
            view = text
            for _, peer, api, zone in nodes:
                for given in (peer, api):
                    seen = real[given]
                    if zone != region:
                        routes.append(Route(listen(), seen, trips[frozenset((region, zone))] / 2e3))
                        seen = address_of(routes[-1].listener)
                    view = view.replace(f'"{given}"', f'"{seen}"')
            (self.directory / f"{region}.toml").write_text(view)
            for name in self.nodes_in(region):
                # Peers would get round the proxies by the address that a node tells them.
                own = view.replace(f'"{self.peers[name]}"', f'"{address_of(dead_end)}"')
                (self.directory / f"{name}.toml").write_text(own)
        for listener in held.values():
            listener.close()
        fork = multiprocessing.get_context("fork")
        fork.Process(target=serve, args=(routes, dead_end), daemon=True).start()
        self.cores: dict[str, list[int]] = {}

    def divide_the_cores(self) -> None:
        """Or else a lost region would leave its cores to the others. The rest are for the load."""
        cores = sorted(os.sched_getaffinity(0))
        share = len(cores) // 4
        self.cores = {it: cores[at * share : (at + 1) * share] for at, it in enumerate(REGIONS)}
        os.sched_setaffinity(0, cores[3 * share :])

    def nodes_in(self, region: str) -> list[str]:
        return [name for name, it in self.region_of.items() if it == region]

    def start_region(self, region: str) -> None:
        own = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self.cores.get(region, own))
        for name in self.nodes_in(region):
            self.start_node(name, "--cluster", f"{name}.toml", "--listen-peer", self.peers[name])
        os.sched_setaffinity(0, own)

    def silence(self, region: str) -> None:
        for name in self.nodes_in(region):
            self.children[name].send_signal(signal.SIGSTOP)

    def replace(self, region: str) -> None:
        self.kill(self.nodes_in(region))
        for name in self.nodes_in(region):
            shutil.rmtree(self.directory / name)
        self.start_region(region)

    def call(self, region: str, path: str, body: Json | None = None) -> Json:
        connection = HTTPConnection(self.apis[self.nodes_in(region)[0]], timeout=3)
        with suppress(OSError, ValueError, HTTPException), closing(connection):
            text = json.dumps(body).encode() if body else None
            connection.request("POST" if body else "GET", path, text)
            return dict(json.load(connection.getresponse()))
        return {}

    def commit(self, region: str, ops: list[Json], stop: threading.Event) -> bool:
        """Sends until it commits, as the clients do, and under a new id only after an abort."""
        request = {"id": new_id(), "ops": ops, "timeout_ms": 2_000}
        while not stop.is_set():
            outcome = self.call(region, "/v1/transactions", request).get("outcome")
            if outcome == "committed":
                return True
            request["id"] = new_id() if outcome == "aborted" else request["id"]
            time.sleep(0.02)
        return False

    def gather(self, home: str) -> None:
        """Waits until every replica is sound, and every group is led in that region."""
        deadline = time.monotonic() + GATHERS_WITHIN_S
        while time.monotonic() < deadline:
            report = self.call(home, "/v1/status")
            leaders = {self.region_of.get(it["leader"]) for it in report.get("groups", [])}
            if leaders == {home} and all(
                (it["status"] or {}).get("ready") for it in report["nodes"]
            ):
                return
            time.sleep(0.2)
        self.note(f"the leaders have not gathered in {home}", is_within_limit=False)


def new_id() -> str:
    version_and_variant = 7 << 76 | 2 << 62
    number = time.time_ns() // 10**6 << 80 | version_and_variant | random.getrandbits(62)
    return str(uuid.UUID(int=number))


class Buyers:
    def __init__(self, cluster: Stretched) -> None:
        self.cluster, self.stop = cluster, threading.Event()
        self.sales: list[Sale] = []
        opening = {"op": "ledger.open", "store": "payments", "overdraft": True}
        cluster.commit("east", [{**opening, "account": it} for it in ("ada", "gala")], self.stop)
        self.threads = [
            threading.Thread(target=self.buy, args=[it], daemon=True)
            for it in REGIONS * BUYERS_IN_A_REGION
        ]
        for thread in self.threads:
            thread.start()

    def buy(self, region: str) -> None:
        while not self.stop.wait(random.uniform(0.01, 0.03)):
            key, began = uuid.uuid4().hex, time.monotonic()
            seat = {"store": "seats", "partition": "gala", "key": key, "if": "absent"}
            payment = {"store": "payments", "from": "ada", "to": "gala", "amount": 1}
            order = {"store": "orders", "partition": "ada", "key": key, "body": {"seat": key}}
            ops: list[Json] = [
                {"op": "kv.put", "value": "sold", **seat},
                {"op": "ledger.transfer", **payment},
                {"op": "doc.put", **order},
            ]
            if self.cluster.commit(region, ops, self.stop):
                self.sales.append(Sale(region, began, time.monotonic(), key))

    def median_ms(self, region: str, since: float) -> float:
        waits = [
            it.ended - it.began for it in self.sales if it.region == region and it.began > since
        ]
        return 1e3 * statistics.median(waits or [float("inf")])

    def pause_s(self, region: str, since: float) -> float:
        """The longest time in which that region's buyers bought nothing."""
        ends = sorted(it.ended for it in self.sales if it.region == region and it.ended > since)
        return max(later - end for end, later in pairwise([since, *ends, time.monotonic()]))

    def audit(self) -> None:
        self.stop.set()
        for thread in self.threads:
            thread.join()
        reads = [
            {"op": "kv.scan", "store": "seats", "partition": "gala", "limit": 10_000},
            {"op": "doc.scan", "store": "orders", "partition": "ada", "limit": 10_000},
            {"op": "ledger.balance", "store": "payments", "account": "gala"},
        ]
        *pages, account = self.cluster.call("east", "/v1/reads", {"reads": reads})["results"]
        seats, orders = ({it["key"] for it in page["items"]} for page in pages)
        paid, told = account["balance"], {it.key for it in self.sales}
        finding = f"{len(told)} acknowledged, {len(seats)} seats, {len(orders)} orders, {paid} paid"
        self.cluster.note(finding, told <= seats == orders and paid == len(seats))


def measure_waits(cluster: Stretched, homes: list[str]) -> None:
    buyers, began = Buyers(cluster), time.monotonic()
    time.sleep(10)
    medians = {it: round(buyers.median_ms(it, began)) for it in REGIONS}
    cluster.note(f"median checkouts, in ms: {medians}", medians[(homes or REGIONS)[0]] < 50)
    for order in (homes[::-1], homes) if homes else ():
        began = time.monotonic()
        cluster.run("home", ",".join(order), "--cluster", f"{order[0]}.toml")
        took = time.monotonic() - began
        time.sleep(2)
        pause = buyers.pause_s(order[0], began)
        finding = f"a move to {order[0]} took {took:.1f} s, and paused for {pause:.2f} s"
        cluster.note(finding, took < 10 and pause < 1)
    for lost in REGIONS:
        survivor, began = next(it for it in homes + REGIONS if it != lost), time.monotonic()
        cluster.silence(lost)
        time.sleep(8)
        pause, median = buyers.pause_s(survivor, began), buyers.median_ms(survivor, began + 4)
        finding = f"losing {lost} paused {survivor} for {pause:.2f} s, and left {median:.0f} ms"
        cluster.note(finding, pause < 1.5)
        cluster.replace(lost)
        cluster.gather(homes[0]) if homes else time.sleep(10)
    buyers.audit()


def is_carried(step: Json) -> bool:
    """A few of its buyers may be caught in the next step's overload."""
    return bool(100 * step["gave_up"] < step["bought"] and step["p50_ms"]["bought"] < 1_000)


def capacity(cluster: Stretched, region: str, top_rate: int) -> float:
    """The most purchases a second on a ladder up to that rate, before a step is not carried."""
    steps = [top_rate * step // 6 for step in range(1, 7)]
    ladder = "".join(f"[[phase]]\nseconds = 4\nrate = {it}\nreads = {it // 10}\n" for it in steps)
    peak = (ROOT / "workloads/peak.toml").read_text().split("[[phase]]")[0]
    (cluster.directory / "load.toml").write_text(peak + ladder)
    command = [str(cluster.binary), "bench", "load.toml", "--cluster", f"{region}.toml", "--yes"]
    command += ["--accounts", "50000", "--json", f"{region}.json"]
    subprocess.run(command, cwd=cluster.directory, stdout=subprocess.DEVNULL, check=False)
    report = json.loads((cluster.directory / f"{region}.json").read_text())
    for rate, it in zip(steps, report["phases"], strict=True):
        waits = f"median {it['p50_ms']['bought']} ms, {it['gave_up']} gave up"
        print(f"{rate:6} buyers a second: {it['bought_per_s']:.0f} bought, {waits}", flush=True)
    cluster.note(f"the audit {report['audit']}", report["audit"] == "passed")
    carried = takewhile(is_carried, report["phases"])
    return max((float(it["bought_per_s"]) for it in carried), default=0.0)


def measure_capacity(cluster: Stretched, homes: list[str], top_rate: int) -> None:
    lost, survivor, *_ = homes + REGIONS
    whole = capacity(cluster, lost, top_rate)
    cluster.kill(cluster.nodes_in(lost))
    time.sleep(5)
    left = capacity(cluster, survivor, top_rate)
    finding = f"{whole:.0f} purchases a second, and {left:.0f} without {lost}"
    cluster.note(finding, 3 * left >= 2 * whole > 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--round-trips", default="12,60,70", help="east-mid,east-west,mid-west")
    parser.add_argument("--coordinators", type=int, default=6, choices=[6, 9, 12])
    parser.add_argument("--home", default="east,mid", help="two regions, or '' for none")
    parser.add_argument("--capacity", type=int, metavar="RATE", help="the ladder's highest step")
    parser.add_argument("--logs", type=Path, help="a folder that gets the nodes' logs")
    options = parser.parse_args()
    homes = options.home.split(",") if options.home else []
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as directory:
        cluster = Stretched(Path(directory), options.binary.resolve())
        try:
            round_trips = [float(it) for it in options.round_trips.split(",")]
            cluster.stretch(round_trips, options.coordinators, options.home)
            if options.capacity:
                cluster.divide_the_cores()
            for region in REGIONS:
                cluster.start_region(region)
            os.environ["LEDGERLINE_CLUSTER"] = str(cluster.directory / "east.toml")
            cluster.insist("bootstrap")
            cluster.gather(homes[0]) if homes else time.sleep(8)
            if options.capacity:
                measure_capacity(cluster, homes, options.capacity)
            else:
                measure_waits(cluster, homes)
        finally:
            cluster.kill(list(cluster.children))
            if options.logs:
                options.logs.mkdir(exist_ok=True)
                for log in cluster.directory.glob("*.log"):
                    shutil.copy(log, options.logs)
    print(f"The machine's load was {os.getloadavg()[0]:.0f}, on {os.cpu_count()} cores.")
    sys.exit(any(it.startswith(MISSED) for it in cluster.findings))


if __name__ == "__main__":
    main()
