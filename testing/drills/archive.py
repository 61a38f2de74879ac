#!/usr/bin/env python3
"""Measures what archiving, the change feed, a backup and an export cost a sale at the peak.

Each RUN gets a new cluster, in the order given, which every second turn reverses. At full rate
it wants 32 quiet cores.

  plain    only the sale, for the figures to compare with
  archive  with a continuous archive
  restore  the same, which is then restored
  feed     with `changes --follow`, whose lag is timed
  export   with an export of every account
  backup   with a backup, during which it and two leaders are killed. Its restore must equal
           the cluster at that instant, row for row
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from subprocess import DEVNULL, PIPE, Popen
from typing import Any

PEAK = Path(__file__).parents[2] / "workloads/peak.toml"
RUNS = ["plain", "archive", "restore", "feed", "export", "backup"]
MARK = {"op": "kv.add", "store": "seats", "partition": "drill/lag", "key": "n", "delta": 1}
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
        place = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.archive_in)))
        self.place = str(place / "archive")
        self.dev = self.serve("old", "--shape", options.shape)
        nodes = json.loads((self.directory / "old/nodes.json").read_text())
        self.url, self.pids = nodes[0]["http"], {node["name"]: node["pid"] for node in nodes}

    def serve(self, directory: str, *options: str) -> "Popen[str]":
        dev = self.start("dev", "--dir", directory, *options, stdout=PIPE)
        assert dev.stdout and any(line.startswith("ready") for line in dev.stdout)
        return dev

    def start(self, *words: str, **streams: Any) -> "Popen[str]":
        child = Popen([self.binary, *words], cwd=self.directory, text=True, **streams)
        self.stack.callback(child.wait)
        self.stack.callback(child.terminate)
        return child

    def post(self, path: str, body: object, method: str = "POST") -> Any:
        url, content = f"{self.url}/v1/{path}", json.dumps(body).encode()
        with urllib.request.urlopen(urllib.request.Request(url, content, method=method)) as answer:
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
        told, end = [], time.monotonic() + seconds
        while time.monotonic() < end:
            self.post("transactions", {"ops": [MARK]})
            told.append(time.monotonic())
            time.sleep(0.03)
        while len(heard) < len(told) and time.monotonic() < end + 30:
            time.sleep(0.1)
        feed.terminate()
        lags = sorted(b - a for a, b in zip(told, heard, strict=False))
        p50, p99 = lags[len(lags) // 2], lags[len(lags) * 99 // 100]
        print(f"feed: {len(lags)} of {len(told)} marks, median {p50:.2f} s, p99 {p99:.2f} s")

    def time_an_export(self) -> None:
        time.sleep(3)
        began, file = time.monotonic(), self.directory / "accounts"
        with file.open("w") as out:
            self.start("export", "payments", *self.cluster, stdout=out).wait()
        took = time.monotonic() - began
        adding = '{ sum += $2 } END { print NR " accounts that sum to " sum }'
        rows = subprocess.check_output(["awk", "-F", '"balance":', adding, file], text=True)
        print(f"export: {rows.strip()} in {took:.1f} s")

    def back_up_under_faults(self) -> str:
        """Returns the backup's instant, which is pinned."""
        status = self.start("status", "--json", *self.cluster, stdout=PIPE).communicate()[0]
        leaders = {group["name"]: group["leader"] for group in json.loads(status)["groups"]}
        time.sleep(3)
        words = ["backup", *self.cluster, "--to", self.place]
        first = self.start(*words)
        time.sleep(1)
        os.kill(self.pids[leaders["decision-1"]], signal.SIGKILL)
        time.sleep(1)
        missed = [first.poll() is not None]
        first.kill()
        acknowledged, began = self.post("reads", {"reads": []})["snapshot"], time.monotonic()
        second = self.start(*words, stdout=PIPE)
        time.sleep(1)
        missed.append(second.poll() is not None)
        os.kill(self.pids[leaders["payments-0"]], signal.SIGKILL)
        (instant,) = re.findall(r"up to (\w+)", second.communicate()[0])
        assert instant >= acknowledged
        self.post("pins/drill", {"ttl_s": 600, "snapshot": instant}, "PUT")
        print(f"backup: {time.monotonic() - began:.1f} s, and {sum(missed)} kills came too late")
        return str(instant)

    def contents(self, *options: str) -> list[tuple[int, int]]:
        """Each store's number of rows, and the sum of their hashes."""
        found = []
        for store in ["seats", "payments", "orders"]:
            export = self.start("export", store, *options, stdout=PIPE)
            hashes = list(map(hash, export.stdout or []))
            assert export.wait() == 0
            found.append((len(hashes), sum(hashes)))
        return found

    def check_the_backup(self, instant: str) -> None:
        old = self.contents(*self.cluster, "--snapshot", instant)
        self.time_a_restore("--at", instant)
        self.serve("restored")
        new = self.contents("--cluster", "restored/cluster.toml")
        assert new == old, f"the restored stores have {new}, and not {old}"
        print(f"restored: the same {[rows for rows, _ in new]} rows")

    def time_a_restore(self, *options: str) -> None:
        self.dev.terminate()
        self.dev.wait()
        size = sum(it.stat().st_size for it in Path(self.place).rglob("*"))
        began = time.monotonic()
        assert self.start("restore", "--from", self.place, *options, stdout=DEVNULL).wait() == 0
        print(f"restore: {size / 1e6:.0f} MB in {time.monotonic() - began:.1f} s")


def usage(pids: list[int]) -> tuple[float, float]:
    """Seconds of CPU time, and megabytes written."""
    ticks = written = 0
    for pid in pids:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        ticks += int(fields[11]) + int(fields[12])
        written += int(Path(f"/proc/{pid}/io").read_text().split()[11])
    return ticks / os.sysconf("SC_CLK_TCK"), written / 1e6


def meter(pids: list[int], seconds: int) -> tuple[float, float]:
    """The same, for each second of the peak."""
    time.sleep(3)
    began, before = time.monotonic(), usage(pids)
    time.sleep(seconds - 1)
    took, after = time.monotonic() - began, usage(pids)
    return (after[0] - before[0]) / took, (after[1] - before[1]) / took


def explain(report: Any) -> str:
    """What tells a passing disturbance, a slow disk or a busy host from a lasting cost."""
    phase = report["phases"][-1]
    seconds = " ".join(f"{it['p99_ms'] or float('inf'):.0f}" for it in phase["seconds"])
    steps = (phase["inside"] or {}).get("steps", [])
    syncs = max((it["p99_ms"] for it in steps if it["name"] == "sync"), default=0)
    return (
        f"  median {phase['p50_ms']['bought']} ms, syncs' p99 {syncs:.0f} ms, "
        f"the host took {report['stolen_share']:.1%}, each second's p99: {seconds}"
    )


def run(drill: Drill, kind: str, options: argparse.Namespace) -> tuple[float, float]:
    """Returns the p99 of the sales, and the cores that the nodes and any archiver took."""
    phases = PHASES.format(seconds=options.seconds)
    (drill.directory / "peak.toml").write_text(PEAK.read_text().split("[[phase]]")[0] + phases)
    metered, archiver = {} if kind == "backup" else {"nodes": list(drill.pids.values())}, None
    if kind in ("archive", "restore"):
        archiver = drill.start("archive", *drill.cluster, "--to", drill.place, stdout=PIPE)
        assert archiver.stdout and archiver.stdout.readline().startswith("ready")
        metered["archiver"] = [archiver.pid]
    scale = ["--accounts", options.accounts, "--rate-scale", options.rate_scale]
    report = ["--yes", "--json", "report.json"]
    load = drill.start("bench", "peak.toml", *drill.cluster, *scale, *report, stdout=DEVNULL)
    drill.await_sales()
    with ThreadPoolExecutor() as pool:
        meters = {name: pool.submit(meter, it, options.seconds) for name, it in metered.items()}
        if kind == "feed":
            drill.time_the_feed(options.seconds)
        if kind == "export":
            drill.time_an_export()
        instant = drill.back_up_under_faults() if kind == "backup" else None
    load.wait()
    result = json.loads((drill.directory / "report.json").read_text())
    phase, used = result["phases"][-1], {name: it.result() for name, it in meters.items()}
    p99 = phase["p99_ms"]["bought"] or float("inf")
    sales = f"{phase['bought_per_s']:.0f}/s, p99 {p99:.1f} ms, {phase['gave_up']} gave up"
    costs = [f"{name} {cores:.2f} cores and {mb:.0f} MB/s" for name, (cores, mb) in used.items()]
    print(f"{kind}: {sales}", *costs, f"audit {result['audit']}", sep=", ")
    print(explain(result), flush=True)
    if archiver:
        archiver.terminate()
        archiver.wait()
    if kind == "restore":
        drill.time_a_restore()
    if instant:
        drill.check_the_backup(instant)
    return p99, sum(cores for cores, _ in used.values())


def main() -> None:
    style = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=style)
    parser.add_argument("binary", type=Path)
    parser.add_argument("runs", nargs="+", choices=RUNS, metavar="RUN")
    parser.add_argument("--turns", type=int, default=1, help="how often to do them all")
    parser.add_argument("--archive-in", type=Path, help="a directory on another disk")
    parser.add_argument("--shape", default="brambleway")
    parser.add_argument("--accounts", default="1000000")
    parser.add_argument("--rate-scale", default="1")
    parser.add_argument("--seconds", type=int, default=12)
    options = parser.parse_args()
    figures: dict[str, list[tuple[float, float]]] = {kind: [] for kind in options.runs}
    for turn in range(options.turns):
        for kind in reversed(options.runs) if turn % 2 else options.runs:
            # Or the disk may still be freeing the last run's files.
            os.sync()
            with ExitStack() as stack:
                figures[kind].append(run(Drill(options, stack), kind, options))
    if "plain" in figures and "archive" in figures:
        p99, cpu = (
            median(it[n] for it in figures["archive"]) / median(it[n] for it in figures["plain"])
            for n in range(2)
        )
        print(f"By the medians, an archive adds {p99 - 1:.0%} to the p99, {cpu - 1:.0%} to the CPU")


if __name__ == "__main__":
    main()
