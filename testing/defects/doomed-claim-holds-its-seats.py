#!/usr/bin/env python3
"""When a shard stops answering, only the transactions of the first 250 ms hold keys in other stores, and calls that do
not need it are served (docs/guarantees.md).

A plain checkout whose orders are on a dead shard sends that branch first and alone, and holds nothing. A claim picks
first all the same, and its seats stay marked for the 3 s in which it waits for the dead shard. Others pass over them, and
if they are the last, a buyer who does not need that shard waits for 2 s and gets `busy`. `locks` shows nothing meanwhile.
This goes on for as long as the decision group admits transactions for that shard.

In the control, the doomed buyer takes the same seats with conditional puts."""

import sys
import time

sys.dont_write_bytecode = True
from cluster import Cluster, doc, in_background, kv, new_id, require, run, tally

SEATS, ROUNDS = ["A1", "A2"], 3


class TwoShardsOfOrders(Cluster):
    def _spawn(self, command, **options):
        return super()._spawn(command + ["--shape", "orders=2"] * (command[1] == "dev"), **options)


def claim(block, order):
    return [kv("claim", block, count=2, value=order, **{"from": "free"})]


def puts(block, order):
    return [kv("put", block, key=seat, value=order, **{"if": {"equals": "free"}}) for seat in SEATS]


def beside(cluster, take, block, buyers, died):
    """A doomed buyer asks for the last two seats, and then one whose orders are on the other shard."""
    cluster.must_commit([kv("put", block, key=seat, value="free") for seat in SEATS])
    order = lambda buyer: [doc("put", buyer, key=new_id(), body={})]
    doomed = in_background(lambda: cluster.commit(take(block, "doomed") + order(buyers[False])))
    time.sleep(0.3)
    began = time.monotonic()
    reply = cluster.commit(claim(block, "sound") + order(buyers[True]))
    took_s = time.monotonic() - began
    require(doomed.result().reason == "unavailable", f"the doomed buyer got {doomed.result()}")
    return f"{began - died:.0f} s after the shard died", reply.ok and took_s < 1, f"{reply} in {took_s:.2f} s"


def check():
    with TwoShardsOfOrders() as cluster:
        cluster.kill([node for node in cluster.nodes if node.name.startswith("orders-1")])
        died, names = time.monotonic(), [f"buyer-{n}" for n in range(8)]
        buyers = {cluster.commit([doc("put", name, key="card", body={})], timeout_ms=600).ok: name for name in names}
        require(len(buyers) == 2, "the buyers' orders are all on one shard")
        time.sleep(4)
        rounds = lambda take: [beside(cluster, take, f"gala/{take.__name__}{n}", buyers, died) for n in range(ROUNDS)]
        require(*tally("control", rounds(puts)))
        return tally("sound buyers who waited behind a doomed claim", rounds(claim))


run(check, limit_s=120)
