#!/usr/bin/env python3
"""One lost disk of three must take no acknowledged sale out of the change feed or the archive.

One coordinator is away. Another acknowledges sales while it copies a table, which then passes over them. It used to
cut its log before it had fetched them again, so the loss of the third's disk made the feed answer 410, and left
those sales in a gap of the archive.

`strace` slows the third's reads, as a busy disk would. Nothing else is tampered with.
"""

import contextlib
import json
import secrets
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from archived import Local, command, last_line, until
from cluster import Node, kv, new_id, require, run, tally

SALES = 10


def commit(cluster: Local, ops: list[dict]) -> str:
    """Once, however often it has to ask. Returns the timestamp."""
    body, replies = {"id": new_id(), "ops": ops}, []
    until(lambda: replies.append(cluster.call("POST", "/v1/transactions", body)) or replies[-1].status in (200, 409), 30)
    require(replies[-1].status in (200, 409), f"an ordinary commit got {replies[-1]}")
    return replies[-1].body["timestamp"] if replies[-1].ok else commit(cluster, ops)


def pass_a_checkpoint(cluster: Local) -> None:
    """Logs more than the 32 MiB after which one is due."""
    for _ in range(70):
        commit(cluster, [kv("put", "bulk", key=str(key), value=secrets.token_urlsafe(40_000)) for key in range(18)])
    time.sleep(2)


def copying_threads(node: Node) -> list[str]:
    tasks = Path(f"/proc/{node.pid}/task").iterdir()
    return [it.name for it in tasks if (it / "comm").read_text().strip() == "copy-1"]


@contextlib.contextmanager
def slowed(node: Node, calls: str, seconds: int) -> Iterator[None]:
    """In the threads that read for the decision group's other members."""
    line = ["strace", "-o", "/dev/null", "-p", ",".join(copying_threads(node)), "-e", f"inject={calls}:delay_enter={seconds}s"]
    with subprocess.Popen(line, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            require("attached" in tracer.stderr.readline(), "strace did not attach")
            yield
        finally:
            tracer.kill()


def storage(cluster: Local, node: Node) -> dict:
    nodes = cluster.call("GET", "/v1/status").body.get("nodes", [])
    status = next((it.get("status") for it in nodes if it["name"] == node.name), None) or {}
    return next((it["storage"] for it in status.get("replicas", []) if it["group"] == 1), {})


def changes(cluster: Local, after: str) -> subprocess.CompletedProcess[str]:
    return cluster.operate("changes", "--after", after, limit_s=60)


def sell_during_a_copy(cluster: Local, cursor: str) -> tuple[Node, list[str]]:
    """Returns the only member that is sure to have the sales, and their timestamps."""
    *others, copier = cluster.coordinators
    cluster.kill([copier])
    pass_a_checkpoint(cluster)
    # A restart forgets the log before the checkpoint, so the copier needs a table.
    cluster.kill(others)
    cluster.restart(others)
    commit(cluster, [kv("put", "gala", key="open", value="yes")])
    require(changes(cluster, cursor).returncode == 0 and any(map(copying_threads, others)), "no member lent its log")
    absent, holder = sorted(others, key=copying_threads)
    cluster.coordinator = holder
    cluster.kill([absent])
    with slowed(holder, "pread64", 600):
        cluster.restart([copier])
        sales = [commit(cluster, [kv("put", "gala", key=f"seat-{it}", value="sold")]) for it in range(SALES)]
        require(storage(cluster, copier).get("is_hollow"), "the sales did not fall within the copy")
        pass_a_checkpoint(cluster)
        cluster.kill([copier])
        time.sleep(12)  # for the offer of the older table to lapse
    # The table's files are open already, so only the log that is kept for readers comes slowly.
    with slowed(holder, "openat", 2):
        cluster.restart([copier])
        require(until(lambda: storage(cluster, copier).get("snapshots_installed"), 40), "no table was copied")
        pass_a_checkpoint(cluster)
        cluster.kill([holder, copier])
    return holder, sales


def check() -> tuple[bool, str]:
    with Local("--shape", "groups=1") as cluster:
        place = cluster.dir / "archive"
        archiver = cluster.start_archiver(place)
        cursor = commit(cluster, [kv("put", "gala", key="open", value="soon")])
        require(cluster.operate("changes").returncode == 0, "the feed cannot be read")
        cluster.stop_archiver(archiver)

        holder, sales = sell_during_a_copy(cluster, cursor)
        shutil.rmtree(holder.data)
        cluster.restart(cluster.coordinators)
        commit(cluster, [kv("put", "gala", key="open", value="no")])
        until(lambda: "Still copying" not in (said := cluster.operate("status")).stdout and said.returncode == 0, 60)

        feed = changes(cluster, cursor)
        fed = {json.loads(line)["timestamp"] for line in feed.stdout.splitlines()}
        archiver = cluster.start_archiver(place)
        until(lambda: command("restore", "--from", place, "--at", sales[-1], "--dir", cluster.dir / "restored").returncode == 0, 20)
        cluster.stop_archiver(archiver)
        return tally("readers that lost sales", [
            ("feed", fed >= set(sales), f"{len(fed & set(sales))} of {SALES} sales {feed.stderr.strip()}"),
            ("archive", *restores(cluster, place, sales[-1])),
        ])


def restores(cluster: Local, place: Path, last_sale: str) -> tuple[bool, str]:
    cluster.kill(cluster.nodes)
    shutil.rmtree(cluster.dir / "restored", ignore_errors=True)
    result = command("restore", "--from", place, "--at", last_sale, "--dir", cluster.dir / "restored")
    if result.returncode != 0:
        return False, last_line(result)
    with Local(restored=cluster.dir / "restored") as restored:
        seats = [restored.must_read(kv("get", "gala", key=f"seat-{it}")) for it in range(SALES)]
    sold = sum(it.get("value") == "sold" for it in seats)
    return sold == SALES, f"the restored cluster has {sold} of {SALES} sales"


run(check, limit_s=170)
