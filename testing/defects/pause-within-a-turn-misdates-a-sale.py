#!/usr/bin/env python3
"""Whatever fails, a commit's `time` must be null, or less than 3 s before its call.

The catalog's leader and one follower are paused, so nobody is elected. If the leader had read its clock and not yet its
sockets, it issues timestamps by that reading to sales from the end of the pause. In the control it is paused in a system call."""

import signal
import threading
import time
from datetime import datetime
from pathlib import Path

from archived import Local
from cluster import in_background, ledger, require, run, tally, transfer

PAUSE_S = 4
READING = threading.Event()


def pause(node, in_a_turn):
    """It only chooses the moment, so that fewer pauses are needed."""
    for _ in range(500):
        node.signal(signal.SIGCONT)
        time.sleep(0.002)
        node.signal(signal.SIGSTOP)
        time.sleep(0.002)
        if Path(f"/proc/{node.pid}/syscall").read_text().startswith("-1") == in_a_turn:
            return


def earliness_s(cluster, in_a_turn):
    groups, nodes = cluster.groups(), {node.name: node for node in cluster.coordinators}
    catalog, deciders = groups["catalog"], groups["decision-0"]["members"]
    if not catalog["leader"]:
        return 0
    follower = min(set(catalog["members"]) - {catalog["leader"]}, key=lambda name: name in deciders)
    READING.set()
    time.sleep(0.05)
    pause(nodes[catalog["leader"]], in_a_turn)
    READING.clear()
    nodes[follower].signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    called, sales = time.time(), [in_background(lambda: cluster.commit([transfer("ann", "gala", 1)])) for _ in range(3)]
    time.sleep(0.2)
    nodes[follower].signal(signal.SIGCONT)
    time.sleep(0.02)
    nodes[catalog["leader"]].signal(signal.SIGCONT)
    ids = {sale.result().body.get("id") for sale in sales}
    time.sleep(0.7)
    entries = cluster.must_read(ledger("entries", "gala", limit=1000))["items"]
    dates = [it["time"] for it in entries if it["transaction"] in ids and it["time"]]
    return max([0] + [called - datetime.fromisoformat(it).timestamp() for it in dates])


def keep_reading(cluster):
    """The leader reads only sockets that were ready before the pause."""
    while READING.wait():
        cluster.read([], timeout_ms=50)


def check():
    with Local("--shape", "coordinators=6,groups=1", "--coordinator-replicas", 3) as cluster:
        cluster.must_commit([ledger("open", "ann", overdraft=True), ledger("open", "gala")])
        in_background(lambda: keep_reading(cluster))
        early_s = earliness_s(cluster, in_a_turn=False)
        require(early_s < 3, f"the control is dated {early_s:.1f} s before its call")
        print(f"control: dated {early_s:.1f} s before its call")
        end = time.monotonic() + 65
        while (early_s := earliness_s(cluster, in_a_turn=True)) < 3 and time.monotonic() < end:
            pass
        return tally("a sale is misdated", [("paused within a turn", early_s < 3, f"dated {early_s:.1f} s before its call")])


run(check, 90)
