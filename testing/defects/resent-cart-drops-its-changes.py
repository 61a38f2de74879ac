#!/usr/bin/env python3
"""Following backup.md's step 4 for a cart that lapses during the replay must give the data that the old cluster had.

A cart is opened, its holder's name is corrected, and it is paid for. In the replay it lapses before the payment's line.
The manual says to send the cart's line again, and the payment's straight after it. That overwrites the correction, whose
line had committed and has no mark. In the control the replay is quick, and the cart does not lapse.
"""

import subprocess

from archived import Local, command, until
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
        if send(change):
            return None  # The operator has been warned.
        if is_slow:  # As if many other buyers' lines lay in between.
            require(
                until(
                    lambda: restored.must_read({"op": "timer.get", **TIMER})["state"] is None, 20
                ),
                "no lapse",
            )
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
        require(control in (truth, None), f"control: {control}")
        print(f"control: {control}, as in the old cluster")
        found = replay(place, at, cluster.dir / "restored", True)
        return found in (
            truth,
            None,
        ), f"every line committed, none had a mark, and the data is {found}"


run(check, limit_s=150)
