#!/usr/bin/env python3
"""After a group goes on from a loss, the archiver must take a new base, so that later sales can be restored.

A group with 64 uncleared losses notes no more, and one vouch under load makes 64: one for each commit that it skips.
The archiver goes by those notes. So it misses the shard's next loss, and copies a log that no base is of use for.
In the control the first loss has ten payments in flight, and not 300.
With `--election`, the shard changes its leader between the second loss and its next commit.
"""

import re
import shutil
import signal
import sys
import time
import urllib.request

from archived import Local, command, until
from cluster import kv, ledger, new_id, require, run, transfer

OPEN = [ledger("open", name, overdraft=True) for name in ("ann", "gala")]


def lose_the_ledger(cluster, payments):
    """Its disks go just after so many payments. Returns how many losses are listed after the documented vouches."""
    nodes = cluster.replicas("payments")
    batch = [{"id": new_id(), "ops": [transfer("ann", "gala", 1)]} for _ in range(payments)]
    cluster.call("POST", "/v1/batch", {"transactions": batch})
    cluster.kill(nodes)
    for node in nodes:
        shutil.rmtree(node.data)
    cluster.restart(nodes)
    time.sleep(2)
    require(until(lambda: cluster.operate("vouch", "--name", nodes[0].name, "--accept-loss").returncode == 0, 20), "no vouch was taken")
    return follow_status(cluster)


def lose_a_payment(cluster):
    """One replica is away for a payment, and then the other two lose their disks."""
    away, *others = cluster.replicas("payments")
    cluster.kill([away])
    cluster.commit_for_sure([transfer("ann", "gala", 1)])
    time.sleep(4)
    cluster.kill(others)
    for node in others:
        shutil.rmtree(node.data)
    cluster.restart([away, *others])
    return follow_status(cluster)


def follow_status(cluster):
    for _ in range(20):
        time.sleep(2)
        status = cluster.operate("status")
        if status.returncode == 4:
            return len(re.findall(r"^LOSS \d", status.stdout, re.M))
        if offer := re.search(r"`ledgerline (vouch[^`]*)`", status.stdout):
            cluster.operate(*offer[1].split())
    require(False, f"the cluster did not recover: {status.stdout}")


def trial(payments):
    with Local("--shape", "groups=1") as cluster:
        place = cluster.dir / "archive"
        bases = lambda: len(list((place / "bases").glob("0*")))
        cluster.commit_for_sure(OPEN)
        archiver = cluster.start_archiver(place)
        time.sleep(3)
        first = lose_the_ledger(cluster, payments)
        require((first >= 64) == (payments >= 64), f"the first loss left {first} notes")
        cluster.commit_for_sure(OPEN)
        require(until(lambda: bases() > 1, 40), "no base followed the first loss")
        time.sleep(5)
        before, second = bases(), lose_a_payment(cluster)
        if "--election" in sys.argv:
            name = cluster.groups()["payments-0"]["leader"]
            leader = [node for node in cluster.nodes if node.name == name]
            time.sleep(2)
            cluster.kill(leader)
            cluster.restart(leader)
            follow_status(cluster)
        cluster.commit_for_sure([transfer("ann", "gala", 1)])
        until(lambda: bases() > before, 40)
        sale = cluster.commit_for_sure([kv("put", "gala", key="1", value="ann"), transfer("ann", "gala", 45)])
        time.sleep(3)
        metrics = "".join(urllib.request.urlopen(f"{it.url}/metrics").read().decode() for it in cluster.coordinators)
        age = max(map(float, re.findall(r"^ledgerline_archive_age_seconds\S* (\S+)", metrics, re.M)))
        require(cluster.must_read(ledger("balance", "gala"))["balance"] == 46, "the second loss did not take one payment")
        archiver.send_signal(signal.SIGKILL)
        cluster.kill(cluster.nodes)
        restore = command("restore", "--from", place, "--at", sale, "--dir", cluster.dir / "restored")
        seen = f"{first} losses listed, then {second}; {bases() - before} new bases; the archive's age is given as {age:.0f} s; a restore of the next sale exits with {restore.returncode}"
        if restore.returncode:
            return False, f"{seen} ({restore.stderr.splitlines()[-1].split('archive: ')[-1]})"
        with Local(restored=cluster.dir / "restored") as restored:
            balance = restored.must_read(ledger("balance", "gala"))["balance"]
        return balance == 46, f"{seen}, and has a balance of {balance} for 46"


def check():
    right, seen = trial(10)
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return trial(300)


run(check, limit_s=300)
