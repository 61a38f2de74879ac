#!/usr/bin/env python3
"""An archiver with `--keep` must prune a full place, also on its first start after an upgrade or at another path.

docs/backup.md: "`--keep HOURS` prunes as it goes", pruning "works on a full disk", and an archiver "may be killed at any moment".

A writer now notes in `identity` where the place is, before anything else, and exits if it cannot. That write is due whenever
the path or inode differs from the last writer's, and in every archive that release 0.4 wrote last. So in a full place the
archiver exits at each start, prunes nothing, and copies no log.

The place has three bases, of which two are due to go. In the control the archiver starts at the same path as before.
With LEDGERLINE_RELEASED set to release 0.4's binary, that runs the cluster and makes the archive, and the path stays the same.
"""

import contextlib
import os
import select
import subprocess
import time

import archived
from archived import Local
from cluster import BINARY, doc, require, run
from disks import MB, enter_own_mounts, mount

RELEASED = os.environ.get("LEDGERLINE_RELEASED")


def resumes(is_changed):
    writer = archived.BINARY = RELEASED if is_changed and RELEASED else BINARY
    with Local("--shape", "groups=1") as cluster:
        disk = cluster.dir / "disk"
        disk.mkdir()
        mount("-t", "tmpfs", "-o", f"size={30 * MB}", "tmpfs", disk)
        cluster.cleanup.callback(subprocess.run, ["umount", "--lazy", disk])
        place = disk / "archive"
        for _ in range(3):
            for key in range(20):
                cluster.commit_for_sure(
                    [doc("put", "ann", key=str(key), body=os.urandom(30_000).hex())]
                )
            line = [writer, "backup", "--to", place, "--cluster", cluster.file]
            done = subprocess.run(line, capture_output=True, text=True, check=False)
            require(done.returncode == 0, f"a backup failed: {done.stderr}")
            time.sleep(2)
        if is_changed and not RELEASED:
            place = place.rename(disk / "renamed")
        with contextlib.suppress(OSError), open(disk / "filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(4096))
        line = [BINARY, "archive", "--to", place, "--cluster", cluster.file, "--keep", "0.0003"]
        archiver = cluster._spawn(line, stdout=subprocess.PIPE, text=True)
        has_spoken = select.select([archiver.stdout], [], [], 30)[0]
        is_ready = bool(has_spoken) and "ready" in archiver.stdout.readline()
        last = (cluster.dir / "stderr").read_text().strip().splitlines()[-1:]
        said = "ready" if is_ready else "".join(last).replace(f"{cluster.dir}/", "")
        print(f"{'after the change' if is_changed else 'control'}: {said}")
        return is_ready


def check():
    require(resumes(is_changed=False), "the control failed")
    is_right = resumes(is_changed=True)
    return is_right, f"the archiver {'prunes' if is_right else 'cannot start in'} a full place"


enter_own_mounts()
run(check, limit_s=200)
