"""What a node keeps does not grow with the shards that it has held."""

import os
import re
import subprocess
from contextlib import suppress
from pathlib import Path

from harness import BINARY, dev, eventually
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
        kept, sizes = Path(cluster.nodes["coordinator-0"]["data_dir"], "layout"), []
        for shard in (0, 3):
            whole, *halves = (f"seats-{shard + it}" for it in range(3))
            for words in (["split", whole], ["merge", *halves]):
                subprocess.run([BINARY, "shard", *words], env=cluster.env, check=True)
            sizes.append(len(set(re.findall(rb"seats-\d+", kept.read_bytes()))))
        assert sizes[0] > 0
        if sizes[1] > sizes[0]:
            raise StillBroken(f"it has {sizes[0]} shards of seats, and then {sizes[1]}")
