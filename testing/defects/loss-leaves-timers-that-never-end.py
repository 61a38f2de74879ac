#!/usr/bin/env python3
"""A timer that exists can be cancelled, and one that is due fires or fails. That must hold after an accepted loss too.

If the timer's shard or its registrar goes on from a loss, the registrar can say "ended" of a timer that exists. It then
refuses every cancel and firing, and the timer's own shard refuses every `timer.set`. No call can repair that.
The controls are a cart from before the lost commits in each cluster, and the same steps with the disks left alone.
"""

import re
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from archived import Local, until
from cluster import in_background, kv, require, run, tally


def timer(verb, key, **fields):
    return {"op": f"timer.{verb}", "store": "seats", "partition": "carts", "key": key, **fields}


def cart(buyer, after_ms):
    undo = [kv("delete", "gala", key=buyer)]
    return [kv("put", "gala", key=buyer, value="held"), timer("set", buyer, after_ms=after_ms, ops=undo)]


def follow_status(cluster):
    for _ in range(25):
        time.sleep(2)
        status = cluster.operate("status")
        if status.returncode in (0, 4):
            return status.returncode
        if offer := re.search(r"`ledgerline (vouch[^`]*)`", status.stdout):
            cluster.operate(*offer[1].split())
    require(False, f"the cluster did not recover: {status.stdout}")


def trial(store, loses):
    with Local("--shape", "groups=1") as cluster:
        state = lambda buyer: cluster.must_read(timer("get", buyer))["state"]
        cluster.commit_for_sure(cart("zoe", 600_000) + cart("ann", 600_000))
        if store == "orders":
            cluster.commit_for_sure([timer("cancel", "ann")])
        time.sleep(2)
        nodes = cluster.replicas(store)
        for node in nodes:
            node.signal(signal.SIGSTOP)
            shutil.copytree(node.data, cluster.dir / f"old-{node.name}")
            node.signal(signal.SIGCONT)
        # The one commit that is lost: Ann pays, or opens her second cart.
        cluster.commit_for_sure([timer("cancel", "ann")] if store == "seats" else cart("ann", 8_000))
        time.sleep(3)
        cluster.kill(nodes)
        for node in nodes:
            for witness in cluster.dir.glob(f"ledgerline-*/*/{node.name}.*"):
                witness.unlink()
            if loses:
                shutil.rmtree(node.data)
                (cluster.dir / f"old-{node.name}").rename(node.data)
        cluster.restart(nodes)
        require(follow_status(cluster) == (4 if loses else 0), "`status` has another exit code than expected")
        cluster.commit_for_sure([timer("cancel", "zoe")])
        if store == "orders" and until(lambda: state("ann") is None, 20):
            return True, "her cart lapsed"
        if (before := state("ann")) is None:
            return True, "her timer is gone"
        cancel, again = cluster.commit([timer("cancel", "ann")]), cluster.commit(cart("ann", 600_000))
        require({cancel.reason, again.reason} <= {None, "condition_failed"}, f"{cancel}, {again}")
        overdue = ", over 15 s overdue" * (store == "orders")
        return cancel.ok, f"her timer is {before}{overdue}. A cancel gets {cancel}, and a new cart {again}"


def check():
    controls = [in_background(lambda it=it: trial(it, False)) for it in ("seats", "orders")]
    for right, seen in [it.result() for it in controls]:
        require(right, f"control: {seen}")
        print(f"control, a reboot alone: {seen}")
    names = {"seats": "the timer's shard lost her payment", "orders": "the registrar lost her second cart"}
    trials = {name: in_background(lambda it=it: trial(it, True)) for it, name in names.items()}
    return tally("timers that nothing can end", [(name, *it.result()) for name, it in trials.items()])


run(check, limit_s=200)
