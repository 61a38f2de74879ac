#!/usr/bin/env python3
"""Opens a million carts on a local cluster, and kills leaders while half of them lapse.

    cargo build --release -p ledgerline -p ledgerline-client --bins --example carts
    testing/carts.py [--shape S] [--carts N] [--rate N] [--beside 'WORKLOAD [OPTIONS]']

It fails unless the audit of every cart passes, and says how late the lapses were.
Beside the full peak it wants 32 cores, and takes four minutes:

    testing/carts.py --shape brambleway \\
        --beside 'workloads/peak.toml --accounts 3000000 --time-scale 1.8'
"""

import argparse
import json
import os
import shlex
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

RELEASE = Path(__file__).resolve().parent.parent / "target/release"
BINARY = RELEASE / "ledgerline"
VICTIMS = ["seats-0", "decision-0", "payments-0", "catalog"]
# A deadline counts as disturbed from a second before a kill until so long after it.
FAULT_S = 5


def summary(late_ms: list[int]) -> str:
    late_ms = sorted(late_ms) or [0]
    p50, p99 = (late_ms[int(share * len(late_ms))] for share in (0.5, 0.99))
    return f"{len(late_ms)} lapses, late by p50 {p50}, p99 {p99}, at most {late_ms[-1]} ms"


def start(stack: ExitStack, *command: str | Path, log: Path | None) -> "subprocess.Popen[str]":
    errors = stack.enter_context(log.open("a")) if log else None
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, text=True)
    stack.enter_context(process)
    stack.callback(process.terminate)
    return process


def start_sale(stack: ExitStack, directory: Path, arguments: list[str]) -> "subprocess.Popen[str]":
    """Returns once its accounts are loaded."""
    log, file = directory.with_name("sale"), directory / "cluster.toml"
    sale = start(stack, BINARY, "bench", "--cluster", file, *arguments, log=log)
    while "running" not in log.read_text():
        assert sale.poll() is None, log.read_text()
        time.sleep(0.1)
    return sale


def leader_of(group: str, directory: Path) -> str:
    command = [str(BINARY), "status", "--json", "--cluster", f"{directory}/cluster.toml"]
    status = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    return str(next(it["leader"] for it in status["groups"] if it["name"] == group))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", default="groups=2,seats=3,payments=2,orders=1")
    parser.add_argument("--gap", type=int, default=12, help="seconds between kills")
    parser.add_argument("--freeze", type=int, default=0, help="seconds of silence before each kill")
    parser.add_argument("--beside", type=shlex.split, help="for a `ledgerline bench` meanwhile")
    options, load_options = parser.parse_known_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
        log = directory.with_name("log")
        dev = start(stack, BINARY, "dev", "--dir", directory, "--shape", options.shape, log=log)
        assert dev.stdout and dev.stdout.readline().startswith("ready"), log.read_text()
        nodes = {it["name"]: it for it in json.loads((directory / "nodes.json").read_text())}
        urls = ",".join(it["http"] for it in nodes.values() if it["role"] == "coordinator")
        sale = options.beside and start_sale(stack, directory, options.beside)
        load = start(stack, RELEASE / "examples/carts", "--urls", urls, *load_options, log=None)
        assert load.stdout
        first_deadline = json.loads(load.stdout.readline())["first_deadline_ms"] / 1000
        kills = []
        for number, group in enumerate(VICTIMS):
            time.sleep(max(0, first_deadline + (number + 0.4) * options.gap - time.time()))
            node = nodes[leader_of(group, directory)]
            os.kill(node["pid"], signal.SIGSTOP)
            kills.append(int(time.time()))
            time.sleep(options.freeze)
            os.kill(node["pid"], signal.SIGKILL)
            time.sleep(1)
            node["pid"] = start(stack, *node["command"], log=log).pid
        printed = load.stdout.read()
        assert load.wait() == 0, "the audit failed"
        if sale:
            print(sale.communicate()[0])
            assert sale.returncode == 0, "the audit of the sale failed"
    report = json.loads(printed)
    calm: list[int] = []
    disturbed: list[int] = []
    for second, late_ms in report["late_ms"].items():
        is_near = any(-1 <= int(second) - kill < FAULT_S for kill in kills)
        (disturbed if is_near else calm).extend(late_ms)
    print(f"The audit passed. At least {report['open_together']} carts were open together.")
    print(f"Calm: {summary(calm)}\nAround the kills: {summary(disturbed)}")
    print("The worst of each second:", [max(it) for it in report["late_ms"].values()])


if __name__ == "__main__":
    main()
