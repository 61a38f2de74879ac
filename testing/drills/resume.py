#!/usr/bin/env python3
"""Resumes a real virtual machine from snapshots during sales, and audits the result.

A coordinator and a replica of the seats run in a QEMU guest, under the project's systemd unit. The
other nodes run beside it, on loopback. A pause and a migration that keep the generation id must
raise no alarm. After each resumption under a new id, both nodes must stop themselves, and rejoin.

    apt-get install qemu-system-x86 busybox-static cpio binutils systemd
    apt-get download $(apt-cache depends linux-image-amd64 | sed -n 's/.*Depends: //p')
    cargo build --release
    testing/drills/resume.py linux-image-*.deb
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any

from guest import Guest, build_image, until

BINARY = Path(os.environ.get("LEDGERLINE", "target/release/ledgerline")).resolve()
WORKLOAD = Path(__file__).parents[2] / "workloads/smoke.toml"
WORKLOAD_S = 5
# The preferred leaders of the decision group and of the seats.
IN_GUEST = ["coordinator-2", "seats-0a"]
TOLD = "the hypervisor reports that this machine was resumed"
# For so long sales go on after each snapshot. That is what the machine forgets.
FORGOTTEN_S = 3
ROUND_S = 30


def require(holds: object, promise: str) -> None:
    if not holds:
        sys.exit(f"FAIL: it is not so that {promise}")


@contextmanager
def running(log: Path, *arguments: str | Path) -> Iterator[subprocess.Popen[bytes]]:
    environment = {**os.environ, "LEDGERLINE_RUNTIME_DIR": str(log.parent)}
    with log.open("w") as out:
        process = subprocess.Popen([BINARY, *arguments], stdout=out, stderr=out, env=environment)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


class Drill:
    def __init__(self, file: Path, guest: Guest) -> None:
        self.file, self.guest = file, guest

    def status(self) -> Any:
        command = [str(BINARY), "status", "--json", "--cluster", str(self.file)]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)

    def is_all_sound(self) -> bool:
        groups = self.status()["groups"]
        return all(it["leader"] and it["standings"] == ["sound"] * 3 for it in groups)

    def decisions(self) -> int:
        """How many entries the decision group has applied."""
        nodes = [it["status"] for it in self.status()["nodes"] if it["status"]]
        replicas = [it for node in nodes for it in node["replicas"] if "decision" in it["work"]]
        return max(int(it["applied_index"]) for it in replicas)

    def check_protection(self) -> None:
        def sources() -> list[object]:
            nodes = [it["status"] for it in self.status()["nodes"] if it["name"] in IN_GUEST]
            return [it and it["generation_id_source"] for it in nodes]

        until("both nodes to name their source", lambda: sources() == ["vmgenid", "vmgenid"])
        begin = len(self.guest.console())

        def reports() -> list[str]:
            return re.findall(r"PRIVILEGES (.*) END", self.guest.console()[begin:])

        until("the guest to report", lambda: len(reports()) >= len(IN_GUEST))
        sets = " ".join(f"Cap{it}: {0:016}" for it in ("Amb", "Eff", "Inh", "Prm"))
        seen = set(reports())
        require(seen == {f"{sets} Uid: 900 900 900 900"}, f"the nodes are unprivileged: {seen}")

    def migrate(self) -> None:
        self.guest.save()
        self.guest.resume(self.guest.generation_id())
        time.sleep(FORGOTTEN_S)
        until("every replica to be sound", self.is_all_sound)
        require(TOLD not in self.guest.console(), "a migration raises no alarm")
        print("paused and migrated under the same id: no alarm", flush=True)

    def go_back(self) -> None:
        led = [it["name"] for it in self.status()["groups"] if it["leader"] in IN_GUEST]
        self.guest.save()
        self.guest.go_on()
        before = self.decisions()
        time.sleep(FORGOTTEN_S)
        forgotten = self.decisions() - before
        require(forgotten > 0, "the cluster goes on after the snapshot")
        self.guest.resume()
        began = time.monotonic()
        until("both nodes to stop", lambda: self.guest.console().count(TOLD) == len(IN_GUEST))
        stopped = time.monotonic() - began
        until("both nodes to rejoin", self.is_all_sound)
        rejoined = time.monotonic() - began
        for group in ("catalog", "decision-0", "seats-0"):
            caught_up = re.search(f"the disk is up to date.*{group}", self.guest.console())
            require(caught_up, f"the start counts as a reboot for {group}")
        self.check_protection()
        print(
            f"went back {forgotten} entries of the decision log, to when it led {led}: "
            f"stopped within {stopped:.1f} s, all sound after {rejoined:.1f} s",
            flush=True,
        )


def drill(work: Path, kernel: Path, rounds: int, stack: ExitStack) -> None:
    cluster, file = work / "cluster", work / "cluster/cluster.toml"
    stack.enter_context(running(work / "dev.log", "dev", "--secure", "--dir", cluster))
    until("the cluster", lambda: re.search("^ready", (work / "dev.log").read_text(), re.M))
    for node in json.loads((cluster / "nodes.json").read_text()):
        if node["name"] in IN_GUEST:
            os.kill(node["pid"], signal.SIGKILL)
    build_image(work, kernel, BINARY, cluster, IN_GUEST)
    entries = re.findall(r'name = "(.*)"\npeer = ".*:(\d+)"\napi = ".*:(\d+)"', file.read_text())
    ports = [int(port) for name, *both in entries if name in IN_GUEST for port in both]
    it = Drill(file, stack.enter_context(closing(Guest(work, ports))))
    until("the guest's nodes to join", it.is_all_sound)
    it.check_protection()

    length = str((rounds + 1) * ROUND_S / WORKLOAD_S)
    log = work / "bench.log"
    bench = running(log, "bench", WORKLOAD, "--cluster", file, "--time-scale", length)
    sales = stack.enter_context(bench)
    time.sleep(ROUND_S / 3)
    it.migrate()
    for _ in range(rounds):
        time.sleep(ROUND_S / 2)
        it.go_back()
    require(sales.poll() is None, "sales last as long as the drill")
    code = sales.wait()
    print(log.read_text())
    require(code == 0, "the audit is clean")
    print("PASS")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("kernel", type=Path, help="a Debian package of a kernel for amd64")
    parser.add_argument("--rounds", type=int, default=5, help="how many resumptions")
    parser.add_argument("--keep", type=Path, help="a new directory, in which the logs stay")
    options = parser.parse_args()
    with ExitStack() as stack:
        work = Path(options.keep or stack.enter_context(tempfile.TemporaryDirectory())).resolve()
        work.mkdir(exist_ok=not options.keep)
        drill(work, options.kernel.resolve(), options.rounds, stack)
