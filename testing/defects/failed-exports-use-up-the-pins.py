#!/usr/bin/env python3
"""Exports that fail on a full disk must not keep others from exporting.

docs/backup.md: after an interruption "the same command resumes it", and of an application's 64 pins, "`export` takes one".

An export takes its pin before it notes the pin's name. On a full disk the note fails, and the pin is kept for 15 minutes so
that the export can be resumed, though no later try can find it. So each try takes another. After 64, as a supervisor or an
`until` loop soon makes, every export and pin of that application is refused, also once there is room.

In the control the disk has room for the note, but not for the rows.
"""

import subprocess

from archived import Local, last_line
from cluster import doc, require, run
from disks import enter_own_mounts, mount

TRIES = 70


def exports_afterwards(free_bytes):
    with Local("--shape", "groups=1") as cluster:
        cluster.commit_for_sure(
            [doc("put", "ann", key=str(it), body="x" * 100_000) for it in range(10)]
        )
        disk = cluster.dir / "disk"
        disk.mkdir()
        mount("-t", "tmpfs", "-o", f"size={65_536 + free_bytes}", "tmpfs", disk)
        cluster.cleanup.callback(subprocess.run, ["umount", "--lazy", disk])
        (disk / "other-file").write_bytes(bytes(65_536))
        for _ in range(TRIES):
            require(
                cluster.operate("export", "orders", "--to", disk / "orders.jsonl").returncode != 0,
                "the disk has room",
            )
        mount("-o", "remount,size=10M", disk)
        result = cluster.operate("export", "orders", "--to", disk / "orders.jsonl")
        print(f"{free_bytes} bytes were free. With room: {last_line(result)}")
        return result.returncode == 0


def check():
    require(exports_afterwards(free_bytes=65_536), "the control failed")
    is_right = exports_afterwards(free_bytes=0)
    return (
        is_right,
        f"after {TRIES} tries on a full disk, an export with room {'ends' if is_right else 'is refused'}",
    )


enter_own_mounts()
run(check, limit_s=120)
