"""A restored cluster goes by its own clocks, and not by that of the machine that restored it."""

import subprocess
import time
import uuid

import httpx

from harness import BINARY, PATIENCE, dev, seats, tool
from saved.cluster import FALSE_WALL_CLOCK

HOUR_MS = 3_600_000


def resolve_ahead(cluster, ahead_ms):
    date = int(time.time() * 1000) + ahead_ms
    new_id = uuid.UUID(int=date << 80 | 7 << 76 | 2 << 62 | uuid.uuid4().int % 2**62)
    url = f"{cluster.urls[0]}/v1/transactions/{new_id}/resolve?timeout_ms=30000"
    return httpx.post(url, timeout=PATIENCE)


def test_a_fast_clock_at_a_restore_keeps_no_id_in_doubt_for_longer(cluster, client, tmp_path):
    tool("faketime")
    client.commit(seats.put("gala", "1", "ann"))
    subprocess.run([BINARY, "backup", "--to", tmp_path / "archive"], env=cluster.env, check=True)
    restore = [BINARY, "restore", "--from", tmp_path / "archive", "--dir", tmp_path / "new"]
    subprocess.run(restore, env=FALSE_WALL_CLOCK | {"FAKETIME": "+30d"}, check=True)
    with dev(tmp_path / "new") as new:
        assert resolve_ahead(new, 2 * HOUR_MS).status_code == 410
        # An id may be three hours ahead of now, which is a little later than the restore.
        time.sleep(2)
        assert resolve_ahead(new, 3 * HOUR_MS - 500).json()["reason"] == "cancelled"
