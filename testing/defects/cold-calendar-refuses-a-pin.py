#!/usr/bin/env python3
"""A snapshot from the last 30 s can be pinned.

The catalog finds the oldest such snapshot in its calendar. If that row is not in the page cache, it takes the present
instead, and says that a snapshot of a moment ago has expired. A backup has the row written to a file. The script has that
replica lead, and evicts the file from the cache, as any pressure on memory may. TMPDIR must be on a disk.

The control makes the same calls without the eviction.
"""

import os
import time

from clocked import Clocked
from cluster import kv, require, run
from operated import SMALL

SHEET_S, TRIES = 32, 10


def pin_a_new_snapshot(site):
    reads = {"reads": [kv("get", "gala", key="1")]}
    snapshot = site.answer("POST", "/v1/reads", reads).body["snapshot"]
    reply = site.answer("PUT", "/v1/pins/report", {"ttl_s": 600, "snapshot": snapshot})
    require(site.answer("POST", "/v1/reads", reads | {"snapshot": snapshot}).ok, "the snapshot cannot be read")
    require(site.answer("DELETE", "/v1/pins/report").ok, "the pin was not released")
    return reply


def check():
    with Clocked(*SMALL) as site:
        site.form()
        end = time.monotonic() + SHEET_S + 8
        while time.monotonic() < end:
            require(site.commit(kv("put", "gala", key="1", value="ann")).ok, "a sale failed")
            time.sleep(0.2)
        site.must("backup", "--to", site.dir / "backup")
        files = list(site.dir.glob("data/*/catalog/run-*"))
        require(files, "no replica of the catalog has written its table")
        for name in set(site.coordinators()) - {files[0].parents[1].name}:
            site.must("drain", "--name", name)
        time.sleep(2)
        require(all(pin_a_new_snapshot(site).ok for _ in range(TRIES)), "the control failed")
        replies = []
        for _ in range(TRIES):
            for path in files:
                with open(path) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            replies.append(pin_a_new_snapshot(site))
        wrong = [reply for reply in replies if not reply.ok]
        return not wrong, f"{len(wrong)} of {TRIES} pins of a new snapshot were refused{f': {wrong[0]}' if wrong else ''}"


run(check, limit_s=120)
