#!/usr/bin/env python3
"""`export` without `--snapshot` is as of now. Only the same command resumes an interrupted one.

An `export --snapshot OLD --to FILE` is interrupted. A plain `export --to FILE` then takes its note for its own, writes
the store as of OLD, and exits with 0. The file lacks a sale that was confirmed before either command began.

The control is the same without the interrupted command.
"""

import json
import signal
import subprocess

from archived import Local, last_line, until
from cluster import BINARY, kv, require, run


def interrupt_an_export(cluster, snapshot, file):
    """The store is paused only so that an export of one row lasts long enough."""
    for node in cluster.replicas("seats"):
        node.signal(signal.SIGSTOP)
    export = subprocess.Popen([BINARY, "export", "seats", "--snapshot", snapshot, "--to", file, "--cluster", cluster.file])
    cluster.children.append(export)
    require(until(lambda: any(file.parent.glob(f"{file.name}.*/progress")), 15), "the export did not begin")
    export.kill()
    export.wait()
    for node in cluster.replicas("seats"):
        node.signal(signal.SIGCONT)


def sold_in(cluster, file):
    """None if the export is refused."""
    export = cluster.operate("export", "seats", "--to", file)
    print(f"{file.name}: exit code {export.returncode}: {last_line(export)}")
    return None if export.returncode else sorted(json.loads(line)["key"] for line in file.read_text().splitlines())


def check():
    with Local() as cluster:
        cluster.commit_for_sure([kv("put", "gala", key="1", value="ann")])
        old = cluster.call("PUT", "/v1/pins/midnight", {"ttl_s": 86_400}).body["snapshot"]
        cluster.commit_for_sure([kv("put", "gala", key="2", value="bob")])
        require(sold_in(cluster, cluster.dir / "control.jsonl") == ["1", "2"], "the control lacks a sale")
        interrupt_an_export(cluster, old, cluster.dir / "seats.jsonl")
        sold = sold_in(cluster, cluster.dir / "seats.jsonl")
        return sold in (None, ["1", "2"]), f"seats 1 and 2 were sold before any export began, and the export as of now has {sold}"


run(check)
