#!/usr/bin/env python3
"""Each copy of an archive must have its own hold on the log, also if two copies are at the tops of two disks.

docs/backup.md: "A copy of an archive can have an archiver of its own, unless its directory has the same path or inode as the
original's", and while it is stalled "each coordinator keeps the log for a day".

Both copies differ from the original in path and in inode. But a copy's number is made from the original's and its own inode
alone, and the top directory of every file system of one kind has the same inode. So the two copies share a hold. While one's
archiver is away, the other moves the hold on, and the sales meanwhile can never be restored from the first.

In the control the two copies are directories of one disk.
"""

import base64
import os
import shutil
import subprocess
import time

from archived import Local, command, last_line
from cluster import doc, require, run
from disks import MB, enter_own_mounts, mount


def is_restored(has_own_disks):
    with Local("--shape", "groups=1") as cluster:

        def sell(megabytes):
            for _ in range(2 * megabytes):
                bodies = [base64.b64encode(os.urandom(100_000)).decode() for _ in range(4)]
                last = cluster.commit_for_sure(
                    [doc("put", "ann", key=str(at), body=it) for at, it in enumerate(bodies)]
                )
            return last

        original, east, west = (cluster.dir / it for it in ("original", "east", "west"))
        cluster.stop_archiver(cluster.start_archiver(original))
        for place in (east, west):
            place.mkdir()
            if has_own_disks:
                mount("-t", "tmpfs", "-o", f"size={400 * MB}", "tmpfs", place)
                cluster.cleanup.callback(subprocess.run, ["umount", "--lazy", place])
            shutil.copytree(original, place, dirs_exist_ok=True)
            require(place.stat().st_ino != original.stat().st_ino, "it has the original's inode")
        cluster.start_archiver(original)
        cluster.start_archiver(east)
        away = cluster.start_archiver(west)
        sell(1)
        cluster.stop_archiver(away)
        sale = sell(5)
        sell(120)
        time.sleep(10)
        cluster.stop_archiver(cluster.start_archiver(west))
        result = command("restore", "--from", west, "--at", sale, "--dir", cluster.dir / "restored")
        said = last_line(result).replace(f"{cluster.dir}/", "") if result.returncode else "restored"
        print(f"on {'two disks' if has_own_disks else 'one disk'}: {said}")
        return result.returncode == 0


def check():
    require(is_restored(has_own_disks=False), "the control failed")
    is_right = is_restored(has_own_disks=True)
    verb = "can" if is_right else "cannot"
    return is_right, f"a sale from while its archiver was away {verb} be restored from a copy"


enter_own_mounts()
run(check, limit_s=300)
