#!/usr/bin/env python3
"""Grows one shard of a local cluster, and prints its memory, rate and writes at each gigabyte.

    testing/grow.py run target/release/ledgerline --gb 30 > growth.csv
    testing/grow.py plot < growth.csv > growth.svg

Each order is text that hardly compresses, under a random key that must be absent. So every write
asks every layer's filter, and every merge interleaves all of its inputs. Only Linux.
LEDGERLINE_MEMORY_MIB sets the nodes' memory budget.
"""

import argparse
import base64
import csv
import http.client
import json
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

GB = 10**9
CLIENTS, ORDERS_PER_COMMIT = 24, 100
LEAST_FREE_BYTES = 5 * GB


def call(node, method, path, body=None):
    connection = http.client.HTTPConnection(node["http"].removeprefix("http://"), timeout=10)
    try:
        connection.request(method, path, body, {"Content-Type": "application/json"})
        return json.load(connection.getresponse())
    except OSError:
        return {}
    finally:
        connection.close()


def keep_ordering(coordinator, size):
    order = '{"op":"doc.put","store":"orders","partition":"%s","key":"1","if":"absent","body":"%s"}'
    while True:
        noise = base64.b64encode(os.urandom(ORDERS_PER_COMMIT * size * 3 // 4)).decode()
        texts = (noise[at : at + size] for at in range(0, len(noise), size))
        ops = ",".join(order % (text[:16], text[16:]) for text in texts)
        bits = time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | uuid.uuid4().int >> 68
        body = f'{{"id":"{uuid.UUID(int=bits)}","ops":[{ops}]}}'
        if call(coordinator, "POST", "/v1/transactions", body).get("outcome") != "committed":
            time.sleep(0.05)


def replica(node):
    return call(node, "GET", "/v1/node").get("replicas", [{}])[0]


def from_proc(node, file, name):
    return int(re.search(rf"{name}:\s+(\d+)", Path(f"/proc/{node['pid']}/{file}").read_text())[1])


def grow(leader, follower, directory, most_gb):
    print("gb,mb_per_s,leader_mb,follower_mb,leader_writes,follower_writes,layers,term")
    stored, began, peaks = 0, time.monotonic(), [0, 0]
    while stored < most_gb * GB and shutil.disk_usage(directory).free > LEAST_FREE_BYTES:
        time.sleep(0.2)
        now = [from_proc(node, "status", "VmRSS") * 1024 // 10**6 for node in (leader, follower)]
        peaks = list(map(max, peaks, now))
        # Not the table's size, which depends on how it is compressed and how far a merge has got.
        status = replica(leader)
        logged = status.get("storage", {}).get("log_bytes", 0)
        if logged // GB > stored // GB:
            rate = (logged - stored) / 10**6 / (time.monotonic() - began)
            writes = [
                f"{from_proc(it, 'io', 'write_bytes') / logged:.2f}" for it in (leader, follower)
            ]
            row = [logged // GB, round(rate), *peaks, *writes, status["storage"]["table_layers"]]
            print(*row, status["term"], sep=",", flush=True)
            stored, began, peaks = logged, time.monotonic(), [0, 0]


def time_restart(node, spawn):
    """From a kill, with none of its files in the page cache, until it has applied as much again."""
    before = replica(node)
    os.kill(node["pid"], signal.SIGKILL)
    for path in Path(node["data_dir"]).rglob("run-*"):
        with open(path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    began = time.monotonic()
    spawn([*node["command"], "--exit-with-stdin"])
    while replica(node).get("applied_index", 0) < before["applied_index"]:
        time.sleep(0.01)
    size, seconds = before["storage"]["table_disk_bytes"] / GB, time.monotonic() - began
    print(f"# {node['name']} restarts in {seconds:.2f} s with {size:.1f} GB of runs", flush=True)


def run(args):
    children = []
    with tempfile.TemporaryDirectory() as directory:

        def spawn(command):
            environment = {**os.environ, "LEDGERLINE_RUNTIME_DIR": directory}
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            children.append(
                subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL, **pipes)
            )
            return children[-1]

        try:
            spawn([os.path.abspath(args.binary), "dev", "--dir", directory]).stdout.readline()
            nodes = json.loads(Path(directory, "nodes.json").read_text())
            leader, follower, third = (node for node in nodes if node["store"] == "orders")
            if args.two_replicas:
                os.kill(third["pid"], signal.SIGKILL)
            with multiprocessing.Pool(CLIENTS) as clients:
                coordinators = [node for node in nodes if node["store"] is None]
                for coordinator in (coordinators * CLIENTS)[:CLIENTS]:
                    clients.apply_async(keep_ordering, (coordinator, args.order_bytes))
                grow(leader, follower, directory, args.gb)
            for node in (follower, leader):
                time_restart(node, spawn)
        finally:
            for child in children:
                child.terminate()
                child.wait()


def plot(_):
    rows = list(csv.DictReader(line for line in sys.stdin if not line.startswith("#")))
    most_gb, colours = float(rows[-1]["gb"]), ["#1f5fbf", "#c2571a"]
    panels = [
        ("Peak memory, MB", ["leader_mb", "follower_mb"]),
        ("Rate, MB/s", ["mb_per_s"]),
        ("Bytes written for each byte logged", ["leader_writes", "follower_writes"]),
    ]
    print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 810 230" font-family="sans-serif"')
    print('font-size="12"><rect width="810" height="230" fill="white"/>')
    for left, (title, columns) in zip(range(40, 810, 270), panels, strict=True):
        top = max(float(row[column]) for row in rows for column in columns)
        print(
            f'<g transform="translate({left})"><path d="M0 30V190H220" fill="none" stroke="#333"/>'
        )
        print(f'<text y="18">{title}</text><g text-anchor="end"><text x="-4" y="194">0</text>')
        print(f'<text x="-4" y="44">{top:g}</text><text x="220" y="206">{most_gb:g} GB</text></g>')
        for column, colour in zip(columns, colours, strict=False):
            scaled = ((float(row["gb"]) / most_gb, float(row[column]) / top) for row in rows)
            points = " ".join(f"{220 * x:.0f},{190 - 150 * y:.0f}" for x, y in scaled)
            print(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>')
        print("</g>")
    print(f'<text x="40" y="222"><tspan fill="{colours[0]}">leader</tspan>,')
    print(f'<tspan fill="{colours[1]}">follower</tspan></text></svg>')


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(required=True)
    commands.add_parser("plot").set_defaults(command=plot)
    running = commands.add_parser("run")
    running.set_defaults(command=run)
    running.add_argument("binary")
    running.add_argument("--gb", type=int, default=30, help="or until the disk is nearly full")
    running.add_argument("--order-bytes", type=int, default=1024)
    running.add_argument("--two-replicas", action="store_true", help="saves a third of the disk")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    arguments.command(arguments)
