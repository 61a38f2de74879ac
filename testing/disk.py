#!/usr/bin/env python3
"""Measures a disk without Ledgerline: how much it takes, and what that does to a log's syncs.

Four writers fill files of 16 MiB, while a fifth syncs 32 KiB every few milliseconds, as a decision
log does. A disk with a cache may slow only after many gigabytes of new data, so give it minutes.

    testing/disk.py DIR --rate 1000 --keep 40           # new files, the oldest removed
    testing/disk.py DIR --keep 2 --overwrite            # the same files again, at full speed
"""

import argparse
import itertools
import math
import mmap
import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

WRITERS = 4
PIECE_BYTES = 256 << 10
FILE_BYTES = 16 << 20
FRAME_BYTES = 32 << 10
FREED_BYTES = 1 << 20


def noise(size: int) -> mmap.mmap:
    """It is aligned in memory, as direct I/O needs."""
    pages = mmap.mmap(-1, size)
    pages.write(os.urandom(size))
    return pages


def open_direct(path: Path) -> int:
    return os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT, 0o600)


class Writer:
    def __init__(self, directory: Path, args: argparse.Namespace) -> None:
        directory.mkdir()
        self.directory, self.args, self.written_bytes = directory, args, 0

    def run(self, stop: Event) -> None:
        piece, began = noise(PIECE_BYTES), time.monotonic()
        files = math.ceil(self.args.keep * 1e9 / FILE_BYTES / WRITERS)
        for number in itertools.count():
            name = number % files if self.args.overwrite else number
            file, oldest = (
                open_direct(self.directory / str(name)),
                self.directory / str(name - files),
            )
            for offset in range(0, FILE_BYTES, PIECE_BYTES):
                if name >= files and self.args.by_degrees and offset % FREED_BYTES == 0:
                    os.truncate(oldest, FILE_BYTES - offset - FREED_BYTES)
                self.written_bytes += os.pwrite(file, piece, offset)
                due = began + self.written_bytes * WRITERS / (self.args.rate * 1e6)
                stop.wait(due - time.monotonic())
            os.fdatasync(file)
            os.close(file)
            oldest.unlink(missing_ok=True)
            if stop.is_set():
                return


def sync_for(seconds: float, log: int) -> list[float]:
    """Returns each frame's wait in milliseconds, shortest first."""
    frame, end = noise(FRAME_BYTES), time.monotonic() + seconds
    waits: list[float] = []
    while (began := time.monotonic()) < end or not waits:
        os.pwrite(log, frame, len(waits) * FRAME_BYTES % FILE_BYTES)
        os.fdatasync(log)
        waits.append((time.monotonic() - began) * 1e3)
        time.sleep(0.002)
    return sorted(waits)


def measure(directory: Path, args: argparse.Namespace) -> None:
    log = open_direct(directory / "log")
    os.pwrite(log, noise(FILE_BYTES), 0)
    os.fsync(log)
    writers, stop = [Writer(directory / str(n), args) for n in range(WRITERS)], Event()
    print("second   MB/s  GB so far  sync, ms: p50     p99     max")
    with ThreadPoolExecutor(WRITERS) as pool:
        jobs = [pool.submit(writer.run, stop) for writer in writers]
        began = then = time.monotonic()
        before = 0
        try:
            while then - began < args.seconds and not any(job.done() for job in jobs):
                waits = sync_for(args.every, log)
                now, total = time.monotonic(), sum(writer.written_bytes for writer in writers)
                rate, count = (total - before) / (now - then) / 1e6, len(waits)
                print(
                    f"{now - began:6.0f} {rate:6.0f} {total / 1e9:10.1f}",
                    f"{waits[count // 2]:14.1f} {waits[count * 99 // 100]:7.1f} {waits[-1]:7.1f}",
                    flush=True,
                )
                then, before = now, total
        finally:
            stop.set()
        for job in jobs:
            job.result()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="on the disk; nothing is left in it")
    parser.add_argument("--rate", type=float, default=math.inf, help="the most MB a second")
    parser.add_argument("--keep", type=float, default=10, help="the most GB on the disk at a time")
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--every", type=float, default=4, help="seconds between two lines")
    how = parser.add_mutually_exclusive_group()
    how.add_argument("--overwrite", action="store_true", help="reuse files instead of removing")
    how.add_argument("--by-degrees", action="store_true", help="free files 1 MiB at a time")
    args = parser.parse_args()
    if not args.directory.is_dir():
        parser.error(f"{args.directory} is not a directory")
    if not all(number > 0 for number in [args.rate, args.keep, args.seconds, args.every]):
        parser.error("every number must be above zero")
    if args.keep * 1e9 > shutil.disk_usage(args.directory).free * 0.8:
        parser.error("that would nearly fill the disk: give a smaller --keep")
    with tempfile.TemporaryDirectory(dir=args.directory) as directory:
        measure(Path(directory), args)


if __name__ == "__main__":
    main()
