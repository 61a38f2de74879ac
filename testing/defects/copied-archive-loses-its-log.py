#!/usr/bin/env python3
"""The coordinators must keep the log for each archive whose archiver is away, also if it began as a copy of another.

docs/backup.md: while an archive is stalled, "each coordinator keeps the log for a day", and `LedgerlineArchiveStalled` fires.

A second archive, as in another region, is begun by copying the first, so that it has the history. It is given its own archiver,
which accepts it. But holds go by the id in `identity`, so the two archives have one. While the second archiver is away, the first
moves that hold on, and the log is dropped within seconds. The sales meanwhile can never be restored from the second archive,
and no alert fires however long it is away.

In the control the second archive begins empty.
"""

import base64
import os
import shutil
import time

from archived import Local, command, last_line
from cluster import doc, require, run


def is_restored(is_a_copy):
    with Local("--shape", "groups=1") as cluster:

        def sell(megabytes):
            for _ in range(2 * megabytes):
                last = cluster.commit_for_sure(
                    [
                        doc(
                            "put",
                            "ann",
                            key=str(it),
                            body=base64.b64encode(os.urandom(100_000)).decode(),
                        )
                        for it in range(4)
                    ]
                )
            return last

        near, far = cluster.dir / "near", cluster.dir / "far"
        cluster.stop_archiver(cluster.start_archiver(near))
        if is_a_copy:
            shutil.copytree(near, far)
        cluster.start_archiver(near)
        second = cluster.start_archiver(far)
        sell(1)
        cluster.stop_archiver(second)
        sale = sell(5)
        sell(120)
        time.sleep(10)
        cluster.stop_archiver(cluster.start_archiver(far))
        result = command("restore", "--from", far, "--at", sale, "--dir", cluster.dir / "restored")
        print(
            f"from {'a copy' if is_a_copy else 'an empty place'}: {last_line(result).replace(f'{cluster.dir}/', '') if result.returncode else 'restored'}"
        )
        return result.returncode == 0


def check():
    require(is_restored(is_a_copy=False), "the control failed")
    is_right = is_restored(is_a_copy=True)
    return (
        is_right,
        f"a sale from while its archiver was away {'can' if is_right else 'cannot'} be restored from the copy",
    )


run(check, limit_s=300)
