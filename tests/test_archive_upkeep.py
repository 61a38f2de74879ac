"""Backups on a machine whose clock or file system is not as usual."""

import subprocess
import time

from harness import BINARY, seats, tool


def test_pruning_goes_by_the_clusters_dates(cluster, client, tmp_path):
    def run(*words):
        env = cluster.env | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        subprocess.run(words, env=env | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"}, check=True)

    place, date = tmp_path / "archive", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    for seat in "12":
        client.commit(seats.put("gala", seat, "ann"))
        run(tool("faketime"), "-f", "-1h", BINARY, "backup", "--to", place)
    for before, bases in [(date, 2), ("2999-01-01T00:00:00Z", 1)]:
        run(BINARY, "archive", "prune", place, "--before", before)
        assert len(list((place / "bases").iterdir())) == bases
