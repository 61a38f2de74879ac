#!/usr/bin/env python3
"""A replica's last write is called broken only if it is, and a vouch after a mere reboot costs no cursor and no instant.

A restored cluster's coordinators call their logs torn after every reboot, even after an orderly stop. If a host is
away, the operator must then give `--even-if-torn`. That records losses, expires the feed's cursors, and makes a gap in
the archive. The control is a new cluster that goes through the same steps.
"""

import re
import signal
import time

from archived import Local, command, until
from cluster import kv, memory_mb, require, run


def reboot_without_one(cluster):
    place = cluster.dir / "archive"
    archiver = cluster.start_archiver(place)
    cursor = cluster.call("GET", "/v1/changes?after=now").body["through"]
    cluster.commit_for_sure([kv("put", "gala", key="1", value="ann")])
    time.sleep(2)
    for node in cluster.coordinators:
        node.signal(signal.SIGTERM)
    require(until(lambda: not any(memory_mb(it.pid, "VmRSS") for it in cluster.coordinators), 10), "a node did not stop")
    cluster.kill(cluster.coordinators)
    for witness in cluster.dir.glob("ledgerline-*/*/coordinator-*"):
        witness.unlink()
    cluster.restart(cluster.coordinators[:-1])
    require(until(lambda: "Nothing was changed" in cluster.operate("vouch", "--rebooted").stdout, 15), "no group waits")
    time.sleep(2)
    is_torn = "last write is broken" in cluster.operate("vouch", "--rebooted").stdout
    cluster.must("vouch", "--rebooted", "--yes", *["--even-if-torn"] * is_torn)
    sale = cluster.commit_for_sure([kv("put", "gala", key="2", value="bob")])
    time.sleep(8)
    feed, status = cluster.call("GET", f"/v1/changes?after={cursor}"), cluster.operate("status")
    cluster.stop_archiver(archiver)
    restore = command("restore", "--from", place, "--at", sale, "--dir", cluster.dir / "at-the-sale")
    losses = len(re.findall(r"^LOSS \d", status.stdout, re.M))
    seen = f"the logs are called {'torn' if is_torn else 'whole'}, `status` exits with {status.returncode} and lists {losses} losses, "
    seen += f"the feed's cursor gets {feed.status}, and a restore at the next sale exits with {restore.returncode}"
    return not is_torn and feed.ok and status.returncode == restore.returncode == 0, seen


def check():
    with Local("--shape", "groups=1") as first:
        first.must("backup", "--to", first.dir / "backup")
        right, seen = reboot_without_one(first)
        require(right, f"control: {seen}")
        print(f"control, a new cluster: {seen}")
        first.kill(first.nodes)
        require(command("restore", "--from", first.dir / "backup", "--dir", first.dir / "restored").returncode == 0, "no restore")
        with Local(restored=first.dir / "restored") as restored:
            return reboot_without_one(restored)


run(check, limit_s=200)
