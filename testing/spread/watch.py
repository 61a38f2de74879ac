#!/usr/bin/env python3
"""Prints a line of JSON each second: how busy this host is, and its bare round trip to others.

It also answers the other hosts' echoes, so run it on each of them.
"""

import argparse
import json
import os
import random
import socket
import struct
import threading
import time
from contextlib import suppress
from pathlib import Path

from host import running

TICKS = os.sysconf("SC_CLK_TCK")
ECHOES_A_SECOND = 20
ECHO = struct.Struct("!?d")


def answer(echoes: socket.socket, round_trips_ms: list[float]) -> None:
    while True:
        packet, sender = echoes.recvfrom(ECHO.size)
        is_answer, sent = ECHO.unpack(packet)
        if is_answer:
            round_trips_ms.append(round((time.monotonic() - sent) * 1000, 2))
        else:
            echoes.sendto(ECHO.pack(True, sent), sender)


def machine(interface: str, device: int) -> dict[str, float]:
    """What it has used since it started. Times are in seconds."""
    user, nice, system, _, _, irq, soft, stolen = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    sent = Path("/sys/class/net", interface, "statistics")
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return {
        "busy": (user + nice + system + irq + soft) / TICKS,
        "stolen": stolen / TICKS,
        "packets": int((sent / "tx_packets").read_text()),
        "sent_mb": int((sent / "tx_bytes").read_text()) / 1e6,
        "written_mb": int(disk[6]) * 512 / 1e6,
        "disk_busy": int(disk[9]) / 1000,
    }


def threads(data: Path) -> dict[str, dict[str, float]]:
    """For each thread of each node: seconds on a core, in the kernel, and queueing for a core."""
    used: dict[str, dict[str, float]] = {"threads": {}, "kernel": {}, "queued": {}}
    for node, pid in running(data).items():
        with suppress(FileNotFoundError, ProcessLookupError):
            for task in Path(f"/proc/{pid}/task").iterdir():
                head, fields = (task / "stat").read_text().rsplit(") ", 1)
                user, kernel = map(int, fields.split()[11:13])
                name = f"{node} {head.split('(', 1)[1]} {task.name}"
                used["threads"][name] = (user + kernel) / TICKS
                used["kernel"][name] = kernel / TICKS
                used["queued"][name] = int((task / "schedstat").read_text().split()[1]) / 1e9
    return used


def rates(before: dict[str, float], after: dict[str, float], seconds: float) -> dict[str, float]:
    grown = {key: after[key] - before[key] for key in after.keys() & before.keys()}
    return {key: round(growth / seconds, 2) for key, growth in grown.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, required=True, help="as given to host.py")
    parser.add_argument("--host", required=True, help="this host's name, to listen on")
    parser.add_argument("--interface", default="eth0", help="whose packets to count")
    parser.add_argument("--peers", required=True, help="hosts to send echoes to, with commas")
    parser.add_argument("--port", type=int, default=7399, help="UDP, for the echoes")
    parser.add_argument("--seconds", type=int, required=True)
    args = parser.parse_args()
    data = args.data.resolve()
    device = data.stat().st_dev
    peers = [socket.gethostbyname(peer) for peer in args.peers.split(",") if peer != args.host]
    echoes = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    echoes.bind((args.host, args.port))
    round_trips_ms: list[float] = []
    threading.Thread(target=answer, args=(echoes, round_trips_ms), daemon=True).start()

    then, threads_then = time.monotonic(), threads(data)
    machine_then = machine(args.interface, device)
    for _ in range(args.seconds):
        for _ in range(ECHOES_A_SECOND):
            echoes.sendto(ECHO.pack(False, time.monotonic()), (random.choice(peers), args.port))
            time.sleep(1 / ECHOES_A_SECOND)
        now, threads_now = time.monotonic(), threads(data)
        machine_now = machine(args.interface, device)
        used = {key: rates(threads_then[key], threads_now[key], now - then) for key in threads_now}
        line = {
            "at": round(time.time(), 1),
            **rates(machine_then, machine_now, now - then),
            "cores": os.cpu_count(),
            **{key: {name: it for name, it in used[key].items() if it} for key in used},
            "round_trips_ms": [round_trips_ms.pop() for _ in range(len(round_trips_ms))],
        }
        print(json.dumps(line), flush=True)
        then, machine_then, threads_then = now, machine_now, threads_now


if __name__ == "__main__":
    main()
