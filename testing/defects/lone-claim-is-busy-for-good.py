#!/usr/bin/env python3
"""A claim in a partition of under 16 MiB, with no rival, must get its seats or `none_left`.

Here most tickets have a code for a key, and so a stem of their own, and the last two keys are a pair. The shard's map of
seats takes about 400 bytes for each stem, and a lone map may have only 128 MiB. So it is dropped before its build reaches the
pair, and the claim gets `busy`, which invites another try. Every try builds it again, and ends the same way.

The control has fewer codes."""

import random
import string
import sys

sys.dont_write_bytecode = True
from cluster import Cluster, kv, require, run, tally

AT_ONCE, TRIES = 4_000, 5
PAIR = ["box-1", "box-2"]


def claims(cluster, partition, codes):
    draw = random.Random(1)
    keys = sorted({"".join(draw.choices(string.ascii_uppercase, k=7)) + "1" for _ in range(codes)}) + PAIR
    mib = sum(len(key) + len("free") + 32 for key in keys) / 2**20
    require(mib < 16, "the partition is over the limit")
    for first in range(0, len(keys), AT_ONCE):
        cluster.must_commit([kv("put", partition, key=key, value="free") for key in keys[first : first + AT_ONCE]])
    replies = []
    while len(replies) < TRIES and not any(reply.ok for reply in replies):
        replies.append(cluster.commit([kv("claim", partition, count=2, value="order-1", **{"from": "free"})]))
    seen = ", ".join(map(str, replies))
    return f"a pair among {codes} codes ({mib:.1f} MiB)", replies[-1].body.get("claimed") == PAIR, seen


def check():
    with Cluster() as cluster:
        require(*tally("control", [claims(cluster, "fair/1", 200_000)]))
        return tally("claims that never got their seats", [claims(cluster, "fair/2", 370_000)])


run(check, limit_s=150)
