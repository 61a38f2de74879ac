#!/usr/bin/env python3
"""A copy of an archive must keep its own hold on the log, also after release 0.4 has written there once.

docs/backup.md: "A copy of an archive can have an archiver of its own, unless its directory has the same path or inode as the
original's", and while it is stalled "each coordinator keeps the log for a day".

A copy's own number is at the end of `identity`. Release 0.4 rewrites that file without the ending, as in a nightly backup
during an upgrade, or after a rollback. This build then takes the copy for an original, says nothing, and shares the
original's hold for good. The sales from while its archiver is away can never be restored from it.

LEDGERLINE_PREVIOUS is release 0.4's binary, which runs the cluster. In the control this build makes that backup.
"""

import base64
import os
import shutil
import subprocess
import time

import archived
from archived import Local, command, last_line
from cluster import BINARY, doc, require, run

RELEASED = os.path.abspath(os.environ.get("LEDGERLINE_PREVIOUS", "target/previous/ledgerline"))


def is_restored(writer):
    archived.BINARY = RELEASED
    with Local("--shape", "groups=1") as cluster:
        archived.BINARY = BINARY

        def sell(megabytes):
            for _ in range(2 * megabytes):
                bodies = [base64.b64encode(os.urandom(100_000)).decode() for _ in range(4)]
                last = cluster.commit_for_sure(
                    [doc("put", "ann", key=str(at), body=it) for at, it in enumerate(bodies)]
                )
            return last

        near, far = cluster.dir / "near", cluster.dir / "far"
        cluster.stop_archiver(cluster.start_archiver(near))
        shutil.copytree(near, far)
        cluster.start_archiver(near)
        cluster.stop_archiver(cluster.start_archiver(far))
        # Or the hold that it has just had would hide the fault for a day.
        cluster.must("archive", "release", "--to", far)
        line = [writer, "backup", "--to", far, "--cluster", cluster.file]
        done = subprocess.run(line, capture_output=True, text=True, check=False)
        require(done.returncode == 0, f"the backup failed: {done.stderr}")
        away = cluster.start_archiver(far)
        sell(1)
        cluster.stop_archiver(away)
        sale = sell(5)
        sell(120)
        time.sleep(10)
        cluster.stop_archiver(cluster.start_archiver(far))
        result = command("restore", "--from", far, "--at", sale, "--dir", cluster.dir / "restored")
        said = last_line(result).replace(f"{cluster.dir}/", "") if result.returncode else "restored"
        print(f"after a backup by {'release 0.4' if writer == RELEASED else 'this build'}: {said}")
        return result.returncode == 0


def check():
    require(is_restored(BINARY), "the control failed")
    is_right = is_restored(RELEASED)
    verb = "can" if is_right else "cannot"
    return is_right, f"a sale from while its archiver was away {verb} be restored from the copy"


run(check, limit_s=300)
