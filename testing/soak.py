#!/usr/bin/env python3
"""Overwrites and deletes a shard's documents on small disks, while those fill and empty and the
replicas are killed, wiped and damaged, one at a time.

    testing/soak.py [MINUTES] [SEED]

No node may end unasked or exceed its memory budget, every order must be whole and as it was last
committed, and every replica must be healthy at the end with no operator. It needs what the scripts
in defects/ need, and 5 GB of memory for the disks.
"""

import base64
import collections
import contextlib
import os
import random
import shutil
import sys
import threading
import time
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parent / "defects"))
import disks  # noqa: E402
from cluster import Cluster, doc, in_background, memory_mb, new_id, run, tally  # noqa: E402

DISK_MB, ORDERS, WRITERS, VERSIONS_S, BUDGET_MIB, PATIENCE_S = 1500, 1000, 4, 5, 1024, 120
KEYS = [str(key) for key in range(disks.DOCUMENTS_PER_ORDER)]


def write(cluster, orders, committed, outcomes, is_over):
    """Each order has one writer, which sends each transaction until it learns the outcome."""
    while not is_over.is_set():
        order, tag = random.choice(orders), new_id()
        body = tag + base64.b64encode(os.urandom(disks.DOCUMENT_BYTES * 3 // 4)).decode()
        ops = [doc("put", order, key=key, body=body) for key in KEYS]
        if random.random() < 0.15:
            ops, tag = disks.deletion(order), None
        request = {"id": new_id(), "ops": ops}
        while "outcome" not in (reply := cluster.call("POST", "/v1/transactions", request)).body:
            time.sleep(0.2)
        outcomes[reply.reason or "committed"] += 1
        if reply.ok:
            committed[order] = tag
        time.sleep(0.1)


def is_as_committed(cluster, order, tag):
    reply = cluster.read([doc("get", order, key=key) for key in KEYS])
    tags = {(it["body"] or "")[: len(new_id())] or None for it in reply.body.get("results", [])}
    return tags == {tag}


@contextlib.contextmanager
def filled(nodes, share):
    """With a file of another program's."""
    for node in nodes:
        with open(node.data / "filler", "wb") as file, contextlib.suppress(OSError):
            wanted = int(share * DISK_MB * disks.MB) - disks.used_bytes(node)
            os.posix_fallocate(file.fileno(), 0, max(1, wanted))
    yield
    for node in nodes:
        (node.data / "filler").unlink()


def digest(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError):
        return opener.open(f"{node.url}/v1/node/groups/orders-0/digest", timeout=60).read()


def flip_a_bit(node, pattern, dice):
    with contextlib.suppress(OSError, IndexError):
        path, size = dice.choice([it for it in disks.files(node, pattern).items() if it[1]])
        with open(path, "r+b") as file:
            file.seek(at := dice.randrange(size))
            byte = file.read(1)[0]
            file.seek(at)
            file.write(bytes([byte ^ 1]))


def strike(cluster, replicas, dice):
    node, lasts_s = dice.choice(replicas), dice.uniform(2, 20)
    fault = dice.choice(["kill", "wipe", "damage a run", "damage the log", "fill", "fill all"])
    print(f"{fault}: {node.name}, at {[f'{disks.fullness(it):.0%}' for it in replicas]}")
    if fault in ("kill", "wipe"):
        cluster.kill([node])
        if fault == "wipe":
            shutil.rmtree(node.data / "orders-0")
        time.sleep(lasts_s)
        cluster.restart([node])
    elif fault.startswith("damage"):
        flip_a_bit(node, "run-*" if fault.endswith("run") else "log-*", dice)
        digest(node)  # it reads all of the table, so we need not wait for the scrub
        time.sleep(lasts_s)
    else:
        with filled(replicas if fault == "fill all" else [node], dice.choice([0.9, 0.97, 0.999])):
            time.sleep(lasts_s)


def is_healthy(node):
    return disks.is_sound(node) and not disks.storage(node, "disk_short")


def check(minutes, seed):
    os.environ["LEDGERLINE_MEMORY_MIB"] = str(BUDGET_MIB)
    print(f"seed {seed}")
    with Cluster() as cluster:
        replicas, dice = cluster.replicas("orders"), random.Random(seed)
        disks.shorten_retention(cluster, VERSIONS_S)
        disks.give_small_disks(cluster, replicas, DISK_MB)
        orders, committed = [f"p{number}" for number in range(ORDERS)], {}
        outcomes, is_over = collections.Counter(), threading.Event()
        writers = [
            in_background(lambda n=n: write(cluster, orders[n::WRITERS], committed, outcomes, is_over))
            for n in range(WRITERS)
        ]
        recovers = lambda: disks.wait_until(lambda: all(map(is_healthy, replicas)), PATIENCE_S)  # noqa: E731
        end, faults = time.monotonic() + 60 * minutes, 0
        while time.monotonic() < end and recovers():
            strike(cluster, replicas, dice)
            faults += 1
        is_over.set()
        for writer in writers:
            writer.result(PATIENCE_S)

        is_well = recovers()
        agree = disks.wait_until(lambda: len(set(map(digest, replicas))) == 1, PATIENCE_S, 2)
        wrong = [it for it in orders if not is_as_committed(cluster, it, committed.get(it))]
        ended = [node.name for node in cluster.nodes if not memory_mb(node.pid, "VmRSS")]
        peak_mb = cluster.largest_node().peak_mb
        print(f"{faults} faults, and {dict(outcomes)}")
        cases = [
            ("every fault was recovered from", time.monotonic() >= end, f"in {PATIENCE_S} s"),
            ("every replica is healthy", is_well, [disks.replica(it).get("standing") for it in replicas]),
            ("the replicas are equal", agree, "by their digests"),
            ("every order is as committed", not wrong, f"{len(wrong)} are not"),
            ("no node has ended unasked", not ended, ended),
            ("no node is over its budget", peak_mb * disks.MB <= BUDGET_MIB << 20, f"{peak_mb} MB"),
        ]
        if not all(is_right for _, is_right, _ in cases):
            print(*(cluster.dir / "stderr").read_text().splitlines()[-60:], sep="\n")
        return tally("promises broken", cases)


if __name__ == "__main__":
    minutes = float(sys.argv[1]) if sys.argv[1:] else 15
    seed = int(sys.argv[2]) if sys.argv[2:] else random.randrange(10**6)
    disks.enter_own_mounts()
    run(lambda: check(minutes, seed), limit_s=int(60 * minutes) + 6 * PATIENCE_S)
