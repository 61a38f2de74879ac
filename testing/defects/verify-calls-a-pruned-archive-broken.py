#!/usr/bin/env python3
"""`archive verify` must not report missing files in an archive that is whole, because its archiver prunes meanwhile.

docs/backup.md: `--keep` "prunes as it goes", and `verify` "reads every file, and prints the instants that can be restored".

`verify` lists the bases once, and then reads all that they need. If the archiver removes the oldest meanwhile, it ends with
"… is missing", as it does for an archive that has lost a file. One that takes longer than `--base-every` never succeeds.

Here bases come every 7 s, and S3 takes 0.3 s for each read by `verify`. The control's archiver has no `--keep`.
"""

import subprocess
import threading
import time

from archived import Local, until
from cluster import BINARY, in_background, kv, require, run
from mock_s3 import S3, last_line


def verifies(*options):
    with Local("--shape", "groups=1") as cluster, S3() as s3, S3() as distant:
        distant.objects, distant.lock, distant.trouble = (
            s3.objects,
            s3.lock,
            lambda *_: time.sleep(0.3),
        )
        is_done = threading.Event()
        cluster.cleanup.callback(is_done.set)

        def sell():
            while not is_done.wait(0.1):
                cluster.commit([kv("add", "p", key="n", delta=1)])

        in_background(sell)
        line = [
            BINARY,
            "archive",
            "--to",
            "s3://vault/shop",
            "--cluster",
            cluster.file,
            "--base-every",
            "0.002",
            *options,
        ]
        archiver = subprocess.Popen(
            line, env=s3.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        cluster.children.append(archiver)
        require(
            until(lambda: "shop/bases/000004" in s3.objects, 90), "the archiver took too few bases"
        )
        result = distant.command("archive", "verify", "s3://vault/shop")
        cluster.stop_archiver(archiver)
        require(
            s3.command("archive", "verify", "s3://vault/shop").returncode == 0,
            "the archive is not whole",
        )
        print(f"{'with' if options else 'without'} --keep: {last_line(result)}")
        return result.returncode == 0


def check():
    require(verifies(), "the control failed")
    is_right = verifies("--keep", "0.005")
    return (
        is_right,
        f"`verify` {'accepts' if is_right else 'rejects'} a whole archive that is being pruned",
    )


run(check, limit_s=300)
