#!/usr/bin/env python3
"""A replay of `undone.jsonl` that takes longer than a cart lasts must give the data that the old cluster had.

A cart is opened, its holder's name is corrected, and it is paid for. In the replay it used to lapse before the payment's
line. The manual said to send the cart's line again, which overwrote the correction. In the control the replay is quick.
"""

import subprocess
import time

from archived import Local, command
from cluster import BINARY, doc, kv, ledger, require, run, transfer

TIMER = {"store": "seats", "partition": "ann", "key": "order-1"}
READS = [kv("get", "gala", key="12"), doc("get", "ann", key="order-1"), ledger("balance", "ann")]


def state(cluster):
    seat, order, account = map(cluster.must_read, READS)
    return seat["value"], order["body"], account["balance"]


def replay(place, at, home, is_slow):
    require(
        command("restore", "--from", place, "--at", at, "--dir", home).returncode == 0, "no restore"
    )
    with Local(restored=home) as restored:
        pipe = f"""sed 's/[^[]*/{{"ops":/' | {BINARY} send - --cluster {restored.file}"""
        send = lambda line: (
            subprocess.run(pipe, shell=True, input=line, text=True, capture_output=True).returncode
        )
        cart, change, payment = (home / "undone.jsonl").read_text().splitlines()
        require(send(cart) == 0, "the cart's line did not commit")
        require(send(change) == 0, "the correction's line did not commit")
        if is_slow:  # As if many other buyers' lines lay in between.
            time.sleep(7)
        if send(payment) == 3:
            require((send(cart), send(payment)) == (0, 0), "the manual's remedy was refused")
        return state(restored)


def check():
    with Local("--shape", "groups=1") as cluster:
        place = cluster.dir / "archive"
        archiver = cluster.start_archiver(place)
        at = cluster.commit_for_sure(
            [
                ledger("open", "ann", overdraft=True),
                ledger("open", "escrow"),
                ledger("open", "gala"),
            ]
        )
        undo = [
            kv("delete", "gala", key="12"),
            transfer("escrow", "ann", 4500),
            doc("patch", "ann", key="order-1", body={"state": "lapsed"}),
        ]
        cluster.commit_for_sure(
            [
                kv("put", "gala", key="12", value="order-1", **{"if": "absent"}),
                transfer("ann", "escrow", 4500),
                doc("put", "ann", key="order-1", body={"state": "open", "name": "Ann"}),
                {"op": "timer.set", **TIMER, "after_ms": 5000, "ops": undo},
            ]
        )
        cluster.commit_for_sure(
            [
                doc("patch", "ann", key="order-1", body={"name": "Anne", "parking": True}),
                transfer("ann", "gala", 900),
            ]
        )
        cluster.commit_for_sure(
            [
                {"op": "timer.cancel", **TIMER},
                transfer("escrow", "gala", 4500),
                doc("patch", "ann", key="order-1", body={"state": "paid"}),
            ]
        )
        truth = state(cluster)
        cluster.stop_archiver(archiver)
        cluster.kill(cluster.nodes)
        control = replay(place, at, cluster.dir / "control", False)
        require(control == truth, f"control: {control}")
        print(f"control: {control}, as in the old cluster")
        found = replay(place, at, cluster.dir / "restored", True)
        return found == truth, f"every line committed, none had a mark, and the data is {found}"


run(check, limit_s=150)
