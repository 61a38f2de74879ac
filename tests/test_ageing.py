"""What a node keeps does not grow with the shards that it has held."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import httpx

from harness import BINARY, PATIENCE, dev, eventually
from known_issues import StillBroken, known_issue


def remains_of(node, group):
    """The node's threads and open witnesses that are the group's."""
    process, names = Path(f"/proc/{node['pid']}"), []
    for path in [*process.glob("task/*/comm"), *process.glob("fd/*")]:
        with suppress(FileNotFoundError, ProcessLookupError):
            names.append(path.read_text().strip() if path.name == "comm" else os.readlink(path))
    return {it for it in names if it.endswith((f"log-{group['id']}", f".{group['name']}"))}


def test_a_retired_shard_leaves_no_thread_and_no_open_witness(tmp_path):
    with dev(tmp_path, "--spares", "6") as cluster:
        parent = cluster.group("seats-0")
        node = cluster.nodes[cluster.leader("seats-0")]
        assert len(remains_of(node, parent)) == 2
        subprocess.run([BINARY, "shard", "split", "seats-0"], env=cluster.env, check=True)
        eventually("their end", lambda: not remains_of(node, parent))


@known_issue("layout-keeps-retired-shards")
def test_a_split_that_is_merged_again_leaves_the_layout_no_larger(tmp_path):
    with dev(tmp_path, "--spares", "9") as cluster:

        def groups():
            return len(httpx.get(f"{cluster.urls[0]}/v1/layout", timeout=PATIENCE).json()["groups"])

        before = groups()
        for words in (["split", "seats-0"], ["merge", "seats-1", "seats-2"]):
            subprocess.run([BINARY, "shard", *words], env=cluster.env, check=True)
        if groups() == before + 3:
            raise StillBroken("it has three retired shards")
        assert groups() == before
