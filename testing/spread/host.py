#!/usr/bin/env python3
"""Starts or kills the nodes that a cluster file puts on one host."""

import argparse
import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path


def nodes_of(cluster: Path, host: str) -> list[str]:
    return re.findall(f'name = "(.*)"\npeer = "{re.escape(host)}:', cluster.read_text())


def running(data: Path) -> dict[str, int]:
    """The process of each node that was started with its directory under `data`."""
    found = {}
    for file in data.glob("*.pid"):
        # A power cut can leave the file empty.
        with suppress(FileNotFoundError, ProcessLookupError, ValueError):
            pid = int(file.read_text())
            if bytes(file.with_suffix("")) in Path(f"/proc/{pid}/cmdline").read_bytes():
                found[file.stem] = pid
    return found


def start(binary: Path, cluster: Path, host: str, data: Path, logs: Path) -> None:
    data.mkdir(parents=True, exist_ok=True)
    logs.mkdir(parents=True, exist_ok=True)
    for name in set(nodes_of(cluster, host)) - set(running(data)):
        command = [str(binary), "node", "--cluster", str(cluster), "--name", name]
        with (logs / f"{name}.log").open("ab") as log:
            node = subprocess.Popen(
                [*command, "--data-dir", str(data / name)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (data / f"{name}.pid").write_text(str(node.pid))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, required=True, help="holds the nodes' directories")
    verbs = parser.add_subparsers(dest="verb", required=True)
    starting = verbs.add_parser("start", help="start those that are not running")
    starting.add_argument("--host", required=True, help="as the cluster file names it")
    for option in ("--binary", "--cluster", "--logs"):
        starting.add_argument(option, type=Path, required=True)
    verbs.add_parser("kill")
    args = parser.parse_args()
    data = args.data.resolve()
    if args.verb == "start":
        start(args.binary.resolve(), args.cluster, args.host, data, args.logs)
    else:
        for pid in running(data).values():
            os.kill(pid, signal.SIGKILL)


if __name__ == "__main__":
    main()
