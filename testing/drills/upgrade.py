#!/usr/bin/env python3
"""Upgrades five hosts in turn under load, rolls them back, upgrades them again and finishes.

With --from, that earlier build makes the cluster, and is the one to roll back to. Otherwise the
next release is played by the same build, which claims the next cluster version.
With --made-by, that earlier build makes and fills the cluster, which is then stopped and
upgraded as the changelog says. It takes two minutes, and wants a release build and six quiet cores.
"""

import argparse
import json
import random
import re
import shutil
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


def restart(cluster: Cluster, host: str, binary: Path, options: list[str]) -> None:
    ask = [str(cluster.binary), "status", "--before-restart", host]
    while subprocess.run(ask, capture_output=True, check=False).returncode:
        time.sleep(1)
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


def drill(cluster: Cluster, old: Path, new: Path, rate: int, first_version: int | None) -> None:
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    hosts = [f"{network}.{number}" for number in range(1, 6)]
    stores = ["--store=seats:kv:2", "--store=payments:ledger:2", "--store=orders:documents:2"]
    cluster.run("init", "--hosts", ",".join(hosts), *stores)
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
    load, start = cluster.bench(old, rate, 8, False), time.monotonic()
    time.sleep(10)
    carts = ThreadPoolExecutor().submit(fill_carts, old, load)
    time.sleep(10)
    up = (new, NEXT if new == old else [])
    for step, build in [("upgraded", up), ("rolled back", (old, [])), ("upgraded again", up)]:
        for host in hosts:
            restart(cluster, host, *build)
            time.sleep(2)
        print(f"{time.monotonic() - start:4.0f} s: {step}", flush=True)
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
    parser.add_argument("--rate", type=int, default=10_000, help="checkouts a second")
    options = parser.parse_args()
    old, new = (options.old or options.binary).resolve(), options.binary.resolve()
    with tempfile.TemporaryDirectory(prefix="ledgerline-") as directory:
        cluster = Cluster(Path(directory), (options.made_by or old).resolve())
        try:
            drill(cluster, old, new, options.rate, options.first_version)
        finally:
            cluster.kill(list(cluster.children))
        conclude(json.loads((cluster.directory / "report.json").read_text()))


if __name__ == "__main__":
    main()
