#!/usr/bin/env python3
"""The archive's age must grow while the archiver lacks a base and cannot take one, since the alert goes by that.

A shard is down, so no base can be taken. Each restart of the archiver moves its holds, which sets the age back.
In the control it is not restarted.
"""

import re
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from archived import Local
from cluster import BINARY, require, run


def age_after(lives):
    with Local("--shape", "groups=1") as cluster:
        cluster.kill(cluster.replicas("orders"))
        for _ in range(lives):
            archiver = cluster._spawn(
                [BINARY, "archive", "--to", cluster.dir / "archive", "--cluster", cluster.file]
            )
            time.sleep(150 / lives)
            require(
                archiver.poll() is None,
                f"the archiver ended: {(cluster.dir / 'stderr').read_text()[-300:]}",
            )
            archiver.kill()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        metrics = "".join(
            opener.open(f"{it.url}/metrics").read().decode() for it in cluster.coordinators
        )
        return max(map(float, re.findall(r"(?m)^ledgerline_archive_age\S* (\S+)", metrics)))


def check():
    with ThreadPoolExecutor() as pool:
        control, age = pool.map(age_after, [1, 10])
    require(control >= 120, f"control: the age is {control:.0f} s")
    return (
        age >= 120,
        f"after 150 s without a base, the age is {age:.0f} s, and {control:.0f} s in the control",
    )


run(check, limit_s=240)
