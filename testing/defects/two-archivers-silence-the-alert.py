#!/usr/bin/env python3
"""While nothing can be archived, the archive's age must grow, however many archivers share the place.

docs/backup.md: "two may write to one place", and `LedgerlineArchiveStalled` fires for a stalled archive. That alert goes by
`ledgerline_archive_age_seconds`, the time since the archive's hold last moved.

Both archivers send the hold under one number. When the place fails, one of them usually knows of a segment more than the
other. They go on sending their two positions, and each counts as a move. So the age stays near zero for as long as the outage
lasts, nobody is paged, and after a day the commits can never be restored.

S3 refuses every request, as when its keys have expired. Nothing else fails. The control has one archiver.
"""

import re
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from archived import Local
from cluster import BINARY, in_background, kv, require, run
from mock_s3 import S3

OUTAGE_S, ALERT_S = 250, 180


def age_s(cluster):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = "".join(
        opener.open(f"{it.url}/metrics").read().decode() for it in cluster.coordinators
    )
    return max(map(float, re.findall(r"(?m)^ledgerline_archive_age\S* (\S+)", metrics)))


def age_after_an_outage(archivers):
    with Local("--shape", "groups=1") as cluster, S3() as s3:
        is_done = threading.Event()
        cluster.cleanup.callback(is_done.set)

        def sell():
            while not is_done.wait(0.1):
                cluster.commit([kv("add", "p", key="n", delta=1)])

        in_background(sell)
        for _ in range(archivers):
            line = [BINARY, "archive", "--to", "s3://vault/shop", "--cluster", cluster.file]
            cluster.children.append(
                subprocess.Popen(
                    line,
                    env=s3.environment,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.DEVNULL,
                    text=True,
                )
            )
            require("ready" in cluster.children[-1].stdout.readline(), "an archiver did not start")
        time.sleep(3)

        # The outage begins just after a segment has been added, and `head` has noted it.
        files, has_begun = len(s3.objects), threading.Event()

        def trouble(method, key):
            if has_begun.is_set():
                return 403
            if (method, key) == ("PUT", "shop/head") and len(s3.objects) > files:
                has_begun.set()

        s3.trouble = trouble
        require(has_begun.wait(20), "the archive does not get on")
        time.sleep(OUTAGE_S)
        require(all(it.poll() is None for it in cluster.children), "an archiver has ended")
        return age_s(cluster)


def check():
    with ThreadPoolExecutor() as pool:
        control, age = pool.map(age_after_an_outage, [1, 2])
    require(control >= ALERT_S, f"control: the age is {control:.0f} s")
    return (
        age >= ALERT_S,
        f"after {OUTAGE_S} s without S3 the age is {age:.0f} s with two archivers, and {control:.0f} s with one",
    )


run(check, limit_s=330)
