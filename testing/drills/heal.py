#!/usr/bin/env python3
"""Destroys two of seven hosts under load, and replaces a third.

It reports how long each took and what buyers saw. The hosts are loopback addresses.
With --made-by, that earlier build makes and fills the cluster first.
It takes three minutes, and wants a release build and six quiet cores.
"""

import argparse
import json
import os
import random
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PHASE_S = 10
STARTS_WITHIN_S = 30
WHOLE_WITHIN_S = 120
MISSED = "MISSED: "


def is_alive(address: str, trust: ssl.SSLContext) -> bool:
    connection = HTTPSConnection(address, timeout=1, context=trust)
    with suppress(OSError), closing(connection):
        connection.request("GET", "/healthz")
        return connection.getresponse().status == 200
    return False


class Cluster:
    def __init__(self, directory: Path, binary: Path) -> None:
        self.directory, self.binary = directory, binary
        self.children: dict[str, subprocess.Popen[bytes]] = {}
        self.options: list[str] = []
        self.findings: list[str] = []
        os.environ["LEDGERLINE_CLUSTER"] = str(directory / "cluster.toml")
        os.environ["LEDGERLINE_RUNTIME_DIR"] = str(directory)

    def note(self, finding: str, is_within_limit: bool = True) -> None:
        self.findings.append(finding if is_within_limit else MISSED + finding)
        print(self.findings[-1], flush=True)

    def run(self, *words: str) -> str:
        return subprocess.check_output([self.binary, *words], cwd=self.directory, text=True)

    def bootstrap(self) -> None:
        """Once every node has started, the first try must succeed."""
        deadline = time.monotonic() + STARTS_WITHIN_S
        trust = ssl.create_default_context(cafile=self.directory / "keys/nodes-ca.crt")
        for address in re.findall('api = "(.*)"', (self.directory / "cluster.toml").read_text()):
            while not is_alive(address, trust):
                if time.monotonic() > deadline:
                    sys.exit(f"The node at {address} has not started.")
                time.sleep(0.1)
        self.run("bootstrap")

    def insist(self, command: str) -> None:
        """For a command that fails until every node has started."""
        deadline = time.monotonic() + STARTS_WITHIN_S
        while time.monotonic() < deadline:
            time.sleep(2)
            with suppress(subprocess.CalledProcessError):
                self.run(command)
                return
        sys.exit("The nodes have not started.")

    def nodes(self, host: str = ".*") -> list[str]:
        return re.findall(
            f'name = "(.*)"\npeer = "{host}:', (self.directory / "cluster.toml").read_text()
        )

    def start(self, host: str = ".*", *options: str) -> None:
        for name in set(self.nodes(host)) - set(self.children):
            self.start_node(name, *options)

    def start_node(self, name: str, *options: str) -> None:
        command = [str(self.binary), "node", "--name", name, "--data-dir", name]
        command += ["--exit-with-stdin", *self.options, *options]
        with open(self.directory / f"{name}.log", "a") as log:
            self.children[name] = subprocess.Popen(
                command, cwd=self.directory, stdin=subprocess.PIPE, stderr=log
            )

    def kill(self, names: list[str]) -> None:
        children = [self.children.pop(name) for name in names]
        for child in children:
            child.kill()
        for child in children:
            child.wait()

    def destroy(self, host: str) -> None:
        names, began = self.nodes(host), time.monotonic()
        self.kill(names)
        for name in names:
            shutil.rmtree(self.directory / name)
        while not self.is_whole_without(names):
            if time.monotonic() - began > WHOLE_WITHIN_S:
                sys.exit(f"The cluster has not healed:\n{self.run('status')}")
            time.sleep(0.5)
        print(f"Whole {time.monotonic() - began:.1f} s after losing {' '.join(names)}", flush=True)

    def is_whole_without(self, names: list[str]) -> bool:
        asked = subprocess.run([self.binary, "status", "--json"], capture_output=True, check=False)
        groups = json.loads(asked.stdout)["groups"]
        members = [
            it for group in groups for it in zip(group["members"], group["standings"], strict=True)
        ]
        return all(name not in names and standing == "sound" for name, standing in members)

    def bench(
        self, binary: Path, rate: int, phases: int, is_earlier: bool, stderr: int | None = None
    ) -> subprocess.Popen[bytes]:
        phase = f"[[phase]]\nseconds = {PHASE_S}\nrate = {rate}\nreads = {rate // 10}\n"
        peak = (ROOT / "workloads/peak.toml").read_text().split("[[phase]]")[0]
        (self.directory / "report.json").unlink(missing_ok=True)
        (self.directory / "load.toml").write_text(peak + phase * phases)
        command = [
            str(binary),
            "bench",
            "load.toml",
            "--cluster",
            "first.toml",
            "--json",
            "report.json",
        ]
        command += ["--accounts", "300000"] + (["--yes"] if not is_earlier else [])
        return subprocess.Popen(
            command, cwd=self.directory, stdout=subprocess.DEVNULL, stderr=stderr
        )


def drill(cluster: Cluster, binary: Path, rate: int) -> dict[str, Any]:
    network, maker = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}", cluster.binary
    hosts = [f"{network}.{number}" for number in range(1, 9)]
    stores = ["--store=seats:kv:2", "--store=payments:ledger:2", "--store=orders:documents:2"]
    cluster.run(
        "init",
        "--hosts",
        ",".join(hosts[:7]),
        "--coordinators=5",
        "--coordinator-replicas=5",
        "--decision-groups=4",
        *stores,
    )
    # Applications keep the file that they were given.
    shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "first.toml")
    cluster.start()
    cluster.bootstrap()
    if maker != binary:
        cluster.bench(maker, rate, 1, True).wait()
        cluster.kill(list(cluster.children))
        cluster.binary = binary
        cluster.start()
        cluster.insist("status")
        for number, host in enumerate(hosts[:7]):
            cluster.run("host", "add", host, "--spares=2", f"--coordinators={int(number >= 5)}")
        cluster.start()
    load = cluster.bench(maker, rate, 14, maker != binary)
    for host in hosts[:2]:
        time.sleep(20)
        cluster.destroy(host)
    cluster.run("host", "add", hosts[7], "--spares=6", "--coordinators=1")
    cluster.start(hosts[7])
    time.sleep(5)
    began = time.monotonic()
    cluster.run("host", "remove", hosts[2])
    print(f"A running host was removed in {time.monotonic() - began:.1f} s", flush=True)
    load.wait()
    report: dict[str, Any] = json.loads((cluster.directory / "report.json").read_text())
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--made-by", type=Path, help="its benchmark is then the load too")
    parser.add_argument("--rate", type=int, default=5_000, help="checkouts a second")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as directory:
        cluster = Cluster(Path(directory), (options.made_by or options.binary).resolve())
        try:
            report = drill(cluster, options.binary.resolve(), options.rate)
        finally:
            cluster.kill(list(cluster.children))
    for number, phase in enumerate(report["phases"]):
        p99, worst = phase["p99_ms"]["bought"], phase["worst_second_p99_ms"]
        print(
            f"{number * PHASE_S:4} s: p99 {p99:.1f} ms, worst second {worst:.1f} ms, "
            f"{phase['gave_up']} gave up"
        )
    print(f"The audit {report['audit']}.")
    sys.exit(report["audit"] != "passed" or any(phase["gave_up"] for phase in report["phases"]))


if __name__ == "__main__":
    main()
