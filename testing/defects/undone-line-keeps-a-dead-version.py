#!/usr/bin/env python3
"""Each line of `undone.jsonl` can be sent again: if none is left out, none may be aborted.

An earlier line gets a new timestamp when it is sent again. A condition on its `version` is rewritten only if that line
was a put of up to 4 KiB or a delete. After a patch, an addition or a larger put, the old version stays in the line,
with no `unchecked`, and a good payment is aborted. The control is an order that was written by a small put, `if` absent.
"""

import subprocess

from archived import Local, command
from cluster import BINARY, doc, ledger, require, run, tally, transfer

ORDERS = {"a small put": ("put", {}), "a patch": ("patch", {"seat": 12}), "a put of 5 KB": ("put", {"note": "x" * 5000})}


def check():
    with Local("--shape", "groups=1") as cluster:
        place, home = cluster.dir / "archive", cluster.dir / "restored"
        archiver = cluster.start_archiver(place)
        start = cluster.commit_for_sure([ledger("open", name, overdraft=True) for name in ("ann", "gala")])
        for key, (verb, body) in ORDERS.items():
            is_new = {"if": "absent"} if key == "a small put" else {}
            unchanged = {"if": {"version": cluster.commit_for_sure([doc(verb, "ann", key=key, body=body, **is_new)])}}
            cluster.commit_for_sure([doc("patch", "ann", key=key, body={"paid": True}, **unchanged), transfer("ann", "gala", 45)])
        cluster.stop_archiver(archiver)
        cluster.kill(cluster.nodes)
        require(command("restore", "--from", place, "--at", start, "--dir", home).returncode == 0, "no restore")
        with Local(restored=home) as restored:
            lines = (home / "undone.jsonl").read_text().splitlines()
            for line in lines:
                send = f"""sed 's/[^[]*/{{"ops":/' | {BINARY} send - --cluster {restored.file}"""
                subprocess.run(send, shell=True, input=line, text=True, capture_output=True)
            is_paid = lambda key: "paid" in restored.must_read(doc("get", "ann", key=key))["body"]
            is_marked = lambda key: any(key in line and '"unchecked"' in line for line in lines)
            require(is_paid("a small put"), "control: the payment after a small put was aborted")
            print("control: the payment after a small put commits again")
            seen = {key: is_paid(key) or is_marked(key) for key in list(ORDERS)[1:]}
            return tally("good payments that are aborted", [(f"after {key}", it, "kept" if it else "aborted") for key, it in seen.items()])


run(check)
