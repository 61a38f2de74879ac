#!/usr/bin/env python3
"""Runs `ledgerline bench` on a local cluster that has an archiver, and then verifies the archive.

  testing/beside-an-archiver.py BINARY workloads/peak.toml --shape brambleway --accounts 3000000

Every option that is not listed here goes to `bench`. It exits with 0 only if the audit was clean,
the archiver ran to the end, and the archive has no gap and reaches the last seconds of the run.
"""

import argparse
import re
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path
from subprocess import PIPE, Popen

# How long before the end of `bench` the archive may end. Its audit commits nothing.
MOST_LAG_S = 10


def start(stack: ExitStack, *words: str | Path, stdout: int | None = None) -> "Popen[str]":
    child = Popen(words, stdout=stdout, text=True)
    stack.callback(child.wait)
    stack.callback(child.terminate)
    return child


def has_formed(home: Path) -> bool:
    return (home / "cluster.toml").exists() and not (home / "unformed").exists()


def main() -> None:
    style = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=style, allow_abbrev=False)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--archive-in", type=Path, help="a directory on another disk")
    parser.add_argument(
        "--archive-after",
        type=float,
        default=0,
        metavar="SECONDS",
        help="start it so long after the cluster, so that it copies its base under load",
    )
    options, for_bench = parser.parse_known_args()
    binary = options.binary.resolve()
    with ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        place = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.archive_in)))
        bench = start(stack, binary, "bench", *for_bench, "--dir", home)
        while bench.poll() is None and not has_formed(home):
            time.sleep(0.05)
        time.sleep(options.archive_after)
        if bench.poll() is not None:
            sys.exit("bench ended before the archiver began")
        cluster = home / "cluster.toml"
        archiver = start(stack, binary, "archive", "--cluster", cluster, "--to", place, stdout=PIPE)
        if bench.wait() != 0:
            sys.exit("bench failed")
        if archiver.poll() is not None:
            sys.exit("the archiver ended early")
        ended = time.time()
        archiver.kill()
        verdict = subprocess.check_output([binary, "archive", "verify", place], text=True)
        print(verdict, end="")
        size = sum(it.stat().st_size for it in place.rglob("*"))
        reaches = re.findall(r", or \S+ to (\S+)", verdict)
        if len(reaches) != 1 or "gap" in verdict:
            sys.exit("the archive has a gap")
        lag = ended - datetime.fromisoformat(reaches[0]).timestamp()
        print(f"The archive has {size / 1e6:.0f} MB, and ends {lag:.0f} s before the cluster did")
        if lag > MOST_LAG_S:
            sys.exit("the archiver fell behind")


if __name__ == "__main__":
    main()
