#!/usr/bin/env python3
"""Measures what archiving, the change feed and an export cost a sale, and a restore's speed.

Run it with no option for the figures to compare with. At full rate it wants 32 quiet cores.
"""

import argparse
import json
import os
import subprocess
import tempfile
import threading
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen
from typing import Any

PEAK = Path(__file__).parents[2] / "workloads/peak.toml"
PHASES = """[[phase]]
warmup = true
seconds = 3
rate = [8_000, 83_000]
reads = [800, 8_000]
[[phase]]
seconds = {seconds}
rate = 83_000
reads = 8_000
"""


class Drill:
    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.binary, self.stack = options.binary.resolve(), stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.cluster = ["--cluster", str(self.directory / "old/cluster.toml")]
        self.dev = self.start("dev", "--dir", "old", "--shape", options.shape, stdout=PIPE)
        assert self.dev.stdout and any(line.startswith("ready") for line in self.dev.stdout)
        nodes = json.loads((self.directory / "old/nodes.json").read_text())
        self.url, self.pids = nodes[0]["http"], [node["pid"] for node in nodes]

    def start(self, *words: str, **streams: Any) -> "Popen[str]":
        child = Popen([self.binary, *words], cwd=self.directory, text=True, **streams)
        self.stack.callback(child.wait)
        self.stack.callback(child.terminate)
        return child

    def post(self, path: str, body: object) -> Any:
        with urllib.request.urlopen(f"{self.url}/v1/{path}", json.dumps(body).encode()) as answer:
            return json.load(answer)

    def await_sales(self) -> None:
        scan = {"reads": [{"op": "store.scan", "store": "orders", "limit": 10}]}
        while len(self.post("reads", scan)["results"][0]["items"]) < 10:
            time.sleep(0.2)

    def time_the_feed(self, seconds: int) -> None:
        feed = self.start("changes", *self.cluster, "--after", "now", "--follow", stdout=PIPE)
        grep = Popen(["grep", "--line-buffered", "-F", "drill/lag"], stdin=feed.stdout, stdout=PIPE)
        heard: list[float] = []
        times = (time.monotonic() for _ in grep.stdout or [])
        threading.Thread(target=heard.extend, args=[times], daemon=True).start()
        time.sleep(2.5)
        mark = {"op": "kv.add", "store": "seats", "partition": "drill/lag", "key": "n", "delta": 1}
        told, end = [], time.monotonic() + seconds
        while time.monotonic() < end:
            self.post("transactions", {"ops": [mark]})
            told.append(time.monotonic())
            time.sleep(0.03)
        while len(heard) < len(told) and time.monotonic() < end + 30:
            time.sleep(0.1)
        feed.terminate()
        lags = sorted(b - a for a, b in zip(told, heard, strict=False))
        median, p99 = lags[len(lags) // 2], lags[len(lags) * 99 // 100]
        print(f"feed: {len(lags)} of {len(told)} marks, median {median:.2f} s, p99 {p99:.2f} s")

    def time_an_export(self) -> None:
        time.sleep(3)
        began, file = time.monotonic(), self.directory / "accounts"
        with file.open("w") as out:
            self.start("export", "payments", *self.cluster, stdout=out).wait()
        took = time.monotonic() - began
        adding = '{ sum += $2 } END { print NR " accounts that sum to " sum }'
        rows = subprocess.check_output(["awk", "-F", '"balance":', adding, file], text=True)
        print(f"export: {rows.strip()} in {took:.1f} s")

    def time_a_restore(self) -> None:
        self.dev.terminate()
        self.dev.wait()
        size = sum(it.stat().st_size for it in (self.directory / "archive").rglob("*"))
        began = time.monotonic()
        assert self.start("restore", "--from", "archive", stdout=DEVNULL).wait() == 0
        print(f"restore: {size / 1e6:.0f} MB in {time.monotonic() - began:.1f} s")


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def meter(name: str, pids: list[int], seconds: int) -> None:
    time.sleep(3)
    before = sum(map(cpu_s, pids))
    time.sleep(seconds - 1)
    print(f"{name}: {(sum(map(cpu_s, pids)) - before) / (seconds - 1):.2f} cores")


def run(drill: Drill, options: argparse.Namespace) -> None:
    phases = PHASES.format(seconds=options.seconds)
    (drill.directory / "peak.toml").write_text(PEAK.read_text().split("[[phase]]")[0] + phases)
    metered = {"nodes": drill.pids}
    if options.archive:
        archiver = drill.start("archive", *drill.cluster, "--to", "archive")
        metered["archiver"] = [archiver.pid]
    scale = ["--accounts", options.accounts, "--rate-scale", options.rate_scale]
    report = ["--yes", "--json", "report.json"]
    load = drill.start("bench", "peak.toml", *drill.cluster, *scale, *report, stdout=DEVNULL)
    drill.await_sales()
    for name, pids in metered.items():
        threading.Thread(target=meter, args=[name, pids, options.seconds]).start()
    if options.feed:
        drill.time_the_feed(options.seconds)
    if options.export:
        drill.time_an_export()
    load.wait()
    result = json.loads((drill.directory / "report.json").read_text())
    phase = result["phases"][-1]
    rate, p99 = phase["bought_per_s"], phase["p99_ms"]["bought"]
    print(f"sales: {rate:.0f}/s, p99 {p99:.1f} ms, audit {result['audit']}")
    if options.archive:
        archiver.terminate()
        archiver.wait()
    if options.restore:
        drill.time_a_restore()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--shape", default="brambleway")
    parser.add_argument("--accounts", default="1000000")
    parser.add_argument("--rate-scale", default="1")
    parser.add_argument("--seconds", type=int, default=12)
    for flag in ["--archive", "--feed", "--export"]:
        parser.add_argument(flag, action="store_true")
    parser.add_argument("--restore", action="store_true", help="with --archive")
    options = parser.parse_args()
    with ExitStack() as stack:
        run(Drill(options, stack), options)


if __name__ == "__main__":
    main()
