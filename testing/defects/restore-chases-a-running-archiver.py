#!/usr/bin/env python3
"""A restore to a past instant must end, though the archiver goes on writing faster than the restore can read.

docs/backup.md, after a mass deletion: "Keep the archiver running", and then restore `--at` an earlier date.

To find the archive's end, `restore` reads `head`, and then downloads each later segment in turn until one is missing. The archiver
adds one every 0.4 s. If a download takes longer than that, no segment is ever missing. The restore then prints nothing, and
never begins, however little it has to restore. `archive verify` and `backup` begin with the same search.

The cluster logs 2 MB a second. The restoring machine reaches S3 at 12 Mbit/s, with 0.1 s for each request. In the control
it is the same, but the archiver is paused.
"""

import base64
import os
import signal
import subprocess
import threading
import time

from archived import Local
from cluster import BINARY, doc, in_background, require, run
from mock_s3 import S3

LIMIT_S = 120


def restores(is_paused):
    with Local("--shape", "groups=1") as cluster, S3() as s3, S3() as distant:
        distant.objects, distant.lock = s3.objects, s3.lock
        distant.mbit_s, distant.trouble = 12, lambda *_: time.sleep(0.1)
        line = [BINARY, "archive", "--to", "s3://vault/shop", "--cluster", cluster.file]
        archiver = subprocess.Popen(
            line, env=s3.environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        cluster.children.append(archiver)
        require("ready" in archiver.stdout.readline(), "the archiver did not start")
        instant, is_done = (
            cluster.commit_for_sure([doc("put", "ann", key="first", body=1)]),
            threading.Event(),
        )
        cluster.cleanup.callback(is_done.set)

        def sell():
            while not is_done.wait(0.07):
                cluster.commit(
                    [
                        doc(
                            "put",
                            "ann",
                            key="later",
                            body=base64.b64encode(os.urandom(150_000)).decode(),
                        )
                    ]
                )

        in_background(sell)
        time.sleep(3)
        if is_paused:
            archiver.send_signal(signal.SIGSTOP)
        began, case = time.monotonic(), "paused" if is_paused else "running"
        try:
            result = distant.command(
                "restore",
                "--from",
                "s3://vault/shop",
                "--at",
                instant,
                "--dir",
                cluster.dir / "restored",
                limit_s=LIMIT_S,
            )
        except subprocess.TimeoutExpired as error:
            segments = sum("/log/" in key for _, key in distant.requests)
            print(
                f"{case}: no end in {LIMIT_S} s. It has fetched {segments} segments, and printed {(error.stderr or b'').decode()!r}"
            )
            return False
        require(result.returncode == 0, f"the restore failed: {result.stderr[-300:]}")
        print(f"{case}: restored in {time.monotonic() - began:.0f} s")
        return True


def check():
    require(restores(is_paused=True), "the control did not end")
    has_ended = restores(is_paused=False)
    return (
        has_ended,
        f"beside a running archiver the restore {'ends' if has_ended else 'never begins'}",
    )


run(check, limit_s=300)
