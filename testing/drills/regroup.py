#!/usr/bin/env python3
"""Upgrades twelve hosts in turn, and then takes them from four decision groups to eleven.

The earlier build makes the cluster, and its generator sells and audits throughout. An archiver and
a consumer of the change feed follow. As the groups are added, the catalog's leader is killed. Then
every group must decide some of an application's own ids, and a generator of each build sells.
It takes two minutes, and wants a release build and four quiet cores.
"""

import argparse
import atexit
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path
from typing import Any

from heal import Cluster
from split import conclude
from upgrade import await_turn, restart

GROUPS = 11


def status(cluster: Cluster) -> Any:
    asked = subprocess.run([cluster.binary, "status", "--json"], capture_output=True, check=False)
    return json.loads(asked.stdout)


def sell_with_own_ids(binary: Path, ids: list[str]) -> list[str]:
    """Each adds one to a counter, once. Returns what the command said of each."""
    op = {"op": "kv.add", "store": "seats", "partition": "drill", "key": "sold", "delta": 1}
    command, bodies = (
        [str(binary), "send", "-"],
        [json.dumps({"id": it, "ops": [op]}) for it in ids],
    )
    return [
        subprocess.run(command, input=body, text=True, capture_output=True, check=True).stdout
        for body in bodies
    ]


def new_ids(count: int) -> list[str]:
    fixed = time.time_ns() // 1_000_000 << 80 | 7 << 76 | 2 << 62
    return [str(uuid.UUID(int=fixed | random.getrandbits(62))) for _ in range(count)]


def grow(cluster: Cluster) -> None:
    began = time.monotonic()
    command = [str(cluster.binary), "groups", "grow", str(GROUPS), "--overcommit"]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as interrupted:
        assert interrupted.stderr
        print(interrupted.stderr.readline().decode().strip(), flush=True)
        interrupted.kill()
    leader = status(cluster)["groups"][0]["leader"]
    cluster.kill([leader])
    time.sleep(1)
    cluster.start()
    told = subprocess.check_output(command, text=True).strip()
    cluster.note(f"{told} That took {time.monotonic() - began:.1f} s, with {leader} killed.")


def check_report(cluster: Cluster, load: "subprocess.Popen[bytes]", what: str) -> dict[str, Any]:
    load.wait()
    report: dict[str, Any] = json.loads((cluster.directory / "report.json").read_text())
    gave_up = sum(phase["gave_up"] for phase in report["phases"])
    is_clean = report["audit"] == "passed" and gave_up == 0
    cluster.note(f"{what}: {gave_up} gave up, and the audit {report['audit']}.", is_clean)
    return report


def check_the_feed(cluster: Cluster, cursor: str, ids: list[str]) -> None:
    lines = cluster.run("changes", "--after", cursor, "--stores", "seats").splitlines()
    fed = [it for line in lines if (it := json.loads(line).get("id")) in ids]
    cluster.note(f"The feed has {len(fed)} of the {len(ids)} own ids.", fed == ids)


def check_every_group_decides(cluster: Cluster) -> None:
    nodes = [it["status"] for it in status(cluster)["nodes"]]
    works = [(it["group"], it["work"]) for node in nodes for it in node["replicas"]]
    busy = {group for group, work in works if work.get("decision", {}).get("committed")}
    cluster.note(f"{len(busy)} groups have committed.", len(busy) == GROUPS)


def drill(cluster: Cluster, old: Path, new: Path, rate: int) -> dict[str, Any]:
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    hosts = [f"{network}.{number}" for number in range(1, 13)]
    stores = ["--store=seats:kv:1", "--store=payments:ledger:1", "--store=orders:documents:1"]
    cluster.run("init", "--hosts", ",".join(hosts), "--spares=0", "--coordinators=12", *stores)
    shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "first.toml")
    cluster.start()
    cluster.bootstrap()
    ids = new_ids(20)
    told = sell_with_own_ids(old, ids)
    load = cluster.bench(old, rate, 6, False)
    atexit.register(load.kill)
    time.sleep(10)
    for host in hosts:
        restart(cluster, host, new, [])
    await_turn(cluster, hosts[0])
    print(cluster.run("upgrade", "finish").strip(), flush=True)
    archive = str(cluster.directory / "archive")
    with subprocess.Popen([new, "archive", "--to", archive]) as archiver:
        try:
            cluster.run("changes", "--after", "now")
            cursor = re.findall("[0-9a-f]{16}", sell_with_own_ids(new, new_ids(1))[0])[-1]
            time.sleep(5)
            grow(cluster)
            if load.poll() is not None:
                sys.exit("The sale ended before the groups were added.")
            later = new_ids(150)
            sell_with_own_ids(old, later)
            check_every_group_decides(cluster)
            cluster.note("Old ids were sent again.", sell_with_own_ids(new, ids) == told)
            report = check_report(cluster, load, "The first generator")
            for binary, which in [(old, "earlier"), (new, "new")]:
                load = cluster.bench(binary, rate, 1, False)
                check_report(cluster, load, f"A generator of the {which} build")
            check_the_feed(cluster, cursor, later)
        finally:
            archiver.terminate()
    cluster.note(cluster.run("archive", "verify", archive).strip())
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--from", dest="old", type=Path, required=True)
    parser.add_argument("--rate", type=int, default=2_000, help="checkouts a second")
    options = parser.parse_args()
    old, new = options.old.resolve(), options.binary.resolve()
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as directory:
        cluster = Cluster(Path(directory), old)
        try:
            report = drill(cluster, old, new, options.rate)
        finally:
            cluster.kill(list(cluster.children))
        conclude(report, cluster.findings)


if __name__ == "__main__":
    main()
