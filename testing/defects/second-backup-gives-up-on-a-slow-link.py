#!/usr/bin/env python3
"""A backup must not give up while its link to S3 is working, and nothing fails.

docs/backup.md: `backup` "checks the files that it reuses, and gives up after a minute of failures".

The check reads eight pieces of up to 8 MiB at once, and reports progress only when the first is whole. They share the link, so at
3 Mbit/s that takes over a minute. The command ends after 60, with "no progress for 60 s: nobody answers". So the first backup
into a place succeeds, and every later one fails.

The control is a first backup of the same data, into another place and over the same link.
"""

import base64
import os
import time

from archived import Local
from cluster import doc, require, run
from mock_s3 import S3, last_line

MBIT_S, DATA_MB = 3, 80


def check():
    with Local() as cluster, S3() as s3:
        for number in range(DATA_MB * 2):
            bodies = (base64.b64encode(os.urandom(100_000)).decode() for _ in range(4))
            cluster.commit_for_sure(
                [doc("put", "ann", key=f"{number}-{at}", body=it) for at, it in enumerate(bodies)]
            )

        def back_up(place):
            began = time.monotonic()
            result = s3.command(
                "backup", "--to", f"s3://vault/{place}", "--cluster", cluster.file, limit_s=600
            )
            print(f"{place}, after {time.monotonic() - began:.0f} s: {last_line(result)}")
            return result.returncode == 0

        require(back_up("nightly"), "a backup over a fast link failed")
        s3.mbit_s = MBIT_S
        has_ended = back_up("nightly")
        require(has_ended or back_up("control"), "the control failed")
        return (
            has_ended,
            f"at {MBIT_S} Mbit/s a second backup {'ends' if has_ended else 'gives up, though a first one ends'}",
        )


run(check, limit_s=1000)
