#!/usr/bin/env python3
"""A read that has been answered must not go on holding up other callers.

After an empty page, the coordinator checks whether the `where` would have matched as a path or an operator. That
check counts its steps, so that no filter keeps a thread for long, but one step may walk the whole filter, of up to
256 KiB. It runs on one of the two threads that also decode every request, and encode every answer, of 64 KiB or more,
and it cannot be interrupted. So two reads of ordinary orders, each answered after a second, keep both for
over 20 s. Meanwhile that coordinator gives no large seat map, takes no large commit or batch, and gives no page of
the feed that has such a commit, all while it says that it is ready. The reader needs only `read` on one partition.

The control sends filters of the same size, which have the long text as a value and not as a name."""

import sys
import time

sys.dont_write_bytecode = True
from cluster import Cluster, doc, in_background, kv, require, run, tally

ORDERS, SEATS, AT_ONCE = 8_000, 2_000, 2_000
LONG = "." * 250_000
WAIT_S = 3  # after the reads have been answered


def scan(cluster, token, wanted):
    where = {"seats.row": wanted}
    return cluster.call("POST", "/v1/reads", {"reads": [doc("scan", "fringe/orders", where=where)]}, token=token)


def others_after(cluster, token, wanted, cursor):
    """Sends two reads and waits for their answers. A little later, makes others' calls."""
    for reply in [job.result() for job in [in_background(lambda: scan(cluster, token, wanted)) for _ in range(2)]]:
        require(reply.ok or reply.rejected, f"a scan got {reply}")
    time.sleep(WAIT_S)
    reload = [kv("put", "opera/A", key=f"A{n:04}", value="free") for n in range(SEATS)]
    calls = {
        "a seat map": lambda: cluster.read([kv("scan", "gala/A", limit=SEATS)]),
        "a large commit": lambda: cluster.commit(reload),
        "the feed": lambda: cluster.call("GET", f"/v1/changes?after={cursor}"),
        "/readyz": lambda: cluster.call("GET", "/readyz"),
    }
    jobs = {what: in_background(call) for what, call in calls.items()}
    return [(what, job.result().ok, job.result()) for what, job in jobs.items()]


def check():
    with Cluster(secure=True) as cluster:
        made = cluster.call("POST", "/v1/tokens", {"app": "reports", "permissions": ["read:orders:fringe/"]})
        require(made.ok, f"a new token got {made}")
        order = {"seats": [{"row": row} for row in range(10)], "state": "paid"}
        for first in range(0, ORDERS, AT_ONCE):
            names = range(first, first + AT_ONCE)
            cluster.must_commit([doc("put", "fringe/orders", key=f"{n:05}", body=order) for n in names])
        start = cluster.call("GET", "/v1/changes?after=now")
        require(start.ok, f"the feed gave {start}")
        cluster.must_commit([kv("put", "gala/A", key=f"A{n:04}", value="free/45, stalls, full view") for n in range(SEATS)])

        control = others_after(cluster, made.body["token"], {"x": {"$gt": LONG}}, start.body["through"])
        require(all(right for _, right, _ in control), f"the control gave {[(a, str(c)) for a, _, c in control]}")
        print("control: others are served after two filters with a long value")
        cases = others_after(cluster, made.body["token"], {LONG: {"$gt": "x"}}, start.body["through"])
        return tally(f"others' calls that failed {WAIT_S} s after two reads were answered", cases)


run(check, limit_s=120)
