#!/usr/bin/env python3
"""Upgrades five hosts in turn under load, rolls them back, upgrades them again and finishes.

With --from, that earlier build makes the cluster, and is the one to roll back to. Otherwise the
next release is played by the same build, which claims the next cluster version.
With --made-by, that earlier build makes and fills the cluster, which is then stopped and
upgraded as the changelog says. With --faults, some host is killed, paused or emptied after each
restart, and a shard is split while the builds are mixed.
It takes two minutes, or five with faults, and wants a release build and six quiet cores.
"""

import argparse
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from heal import Cluster
from split import conclude

NEXT = ["--rehearse-next-version"]


def stop(cluster: Cluster, names: list[str]) -> None:
    children = [cluster.children.pop(name) for name in names]
    for child in children:
        child.terminate()
    for child in children:
        child.wait()


def await_turn(cluster: Cluster, host: str) -> None:
    ask = [str(cluster.binary), "status", "--before-restart", host]
    while subprocess.run(ask, capture_output=True, check=False).returncode:
        time.sleep(1)


def harm(cluster: Cluster, host: str, binary: Path, options: list[str]) -> None:
    """The host comes back on the build that it had."""
    await_turn(cluster, host)
    names, fault = cluster.nodes(host), random.choice(["killed", "paused", "emptied"])
    print(f"      {host} is {fault}", flush=True)
    if fault == "paused":
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for name in names:
                cluster.children[name].send_signal(number)
            time.sleep(1.5)
        return
    cluster.kill(names)
    if fault == "emptied":
        for name in names:
            shutil.rmtree(cluster.directory / name)
    cluster.binary = binary
    cluster.start(host, *options)


def restart(cluster: Cluster, host: str, binary: Path, options: list[str]) -> None:
    await_turn(cluster, host)
    stop(cluster, cluster.nodes(host))
    cluster.binary = binary
    cluster.start(host, *options)


def upgrade_all_at_once(cluster: Cluster, binary: Path) -> None:
    began = time.monotonic()
    stop(cluster, list(cluster.children))
    cluster.binary = binary
    cluster.start()
    while subprocess.run([binary, "status"], capture_output=True, check=False).returncode:
        time.sleep(0.1)
    print(f"Serving {time.monotonic() - began:.1f} s after the earlier build was told to stop")


def fill_carts(binary: Path, load: "subprocess.Popen[bytes]") -> None:
    """Of each two timers, one is cancelled and one must fire."""

    def send(*ops: object) -> None:
        body = json.dumps({"ops": ops})
        sent = subprocess.run([binary, "send", "-"], input=body, text=True, capture_output=True)
        assert sent.returncode == 0, sent

    def op(name: str, key: str, **more: object) -> object:
        return {"op": name, "store": "seats", "partition": "drill", "key": key, **more}

    count, lapse = 0, [op("kv.add", "lapsed", delta=1)]
    while load.poll() is None:
        count += 1
        send(op("timer.set", "paid", after_ms=20_000, ops=lapse))
        send(op("timer.cancel", "paid"), op("timer.set", str(count), after_ms=2_000, ops=lapse))
        time.sleep(0.05)
    time.sleep(5)
    send(op("kv.check", "lapsed", **{"if": {"equals": count}}))
    print(f"{count} carts were paid for, and as many lapsed.")


def drill(cluster: Cluster, old: Path, new: Path, options: argparse.Namespace) -> None:
    rate, first_version = options.rate, options.first_version
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    hosts = [f"{network}.{number}" for number in range(1, 6)]
    stores = ["--store=seats:kv:2", "--store=payments:ledger:2", "--store=orders:documents:2"]
    spares = ["--spares=2"] if options.faults else []
    cluster.run("init", "--hosts", ",".join(hosts), *stores, *spares)
    file = cluster.directory / "cluster.toml"
    if first_version:
        file.write_text(
            re.sub(r"(?m)^(first_version = )\d+", rf"\g<1>{first_version}", file.read_text())
        )
    shutil.copy(file, cluster.directory / "first.toml")
    cluster.start()
    cluster.bootstrap()
    if cluster.binary != old:
        cluster.bench(cluster.binary, rate, 1, True).wait()
        upgrade_all_at_once(cluster, old)
    load, start = cluster.bench(old, rate, 24 if options.faults else 8, False), time.monotonic()
    time.sleep(10)
    carts = ThreadPoolExecutor().submit(fill_carts, old, load)
    time.sleep(10)
    up = (new, NEXT if new == old else [])
    builds: dict[str, tuple[Path, list[str]]] = {host: (old, []) for host in hosts}
    for step, build in [("upgraded", up), ("rolled back", (old, [])), ("upgraded again", up)]:
        for host in hosts:
            restart(cluster, host, *build)
            builds[host] = build
            time.sleep(2)
            if options.faults:
                victim = random.choice(hosts)
                harm(cluster, victim, *builds[victim])
            if options.faults and (step, host) == ("upgraded", hosts[1]):
                cluster.run("shard", "split", "seats-0")
        print(f"{time.monotonic() - start:4.0f} s: {step}", flush=True)
    for host in hosts:
        await_turn(cluster, host)
    began = time.monotonic()
    print(cluster.run("upgrade", "finish").strip(), f"That took {time.monotonic() - began:.2f} s.")
    if load.poll() is not None:
        sys.exit("The sale ended before the upgrade did.")
    load.wait()
    carts.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--from", dest="old", type=Path)
    parser.add_argument("--made-by", type=Path)
    parser.add_argument(
        "--first-version", type=int, help="as if an earlier upgrade was never finished"
    )
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--rate", type=int, default=10_000, help="checkouts a second")
    options = parser.parse_args()
    old, new = (options.old or options.binary).resolve(), options.binary.resolve()
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as directory:
        cluster = Cluster(Path(directory), (options.made_by or old).resolve())
        try:
            drill(cluster, old, new, options)
        finally:
            cluster.kill(list(cluster.children))
        conclude(json.loads((cluster.directory / "report.json").read_text()))


if __name__ == "__main__":
    main()
