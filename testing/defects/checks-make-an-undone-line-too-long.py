#!/usr/bin/env python3
"""Each line of `undone.jsonl` must be one that can be sent again.

An interactive transaction refunds 900 orders, with four operations each. Its line gains a check for each order that it
read, and then has more operations than a request may. The control refunds 800.
"""

import subprocess

from archived import Local, command, last_line
from cluster import BINARY, doc, kv, ledger, require, run, transfer


def replay(orders):
    keys = [str(it) for it in range(orders)]
    with Local() as old:
        archiver = old.start_archiver(old.dir / "archive")
        instant = old.commit_for_sure([ledger("open", name, overdraft=True) for name in ("ann", "gala")])
        old.must_commit([doc("put", "gala", key=it, body={"state": "paid"}) for it in keys])
        reads, ops = [doc("get", "gala", key=it) for it in keys], []
        for it in keys:
            ops += [doc("patch", "gala", key=it, body={"state": "refunded"}), transfer("gala", "ann", 1)]
            ops += [kv("delete", "gala", key=it), doc("put", "letters", key=it, body={})]
        reply = old.commit(ops, snapshot=old.read(reads).body["snapshot"], reads=reads)
        require(reply.ok, f"the refund got {reply}")
        old.stop_archiver(archiver)
        old.kill(old.nodes)
        restored = command("restore", "--from", old.dir / "archive", "--at", instant, "--dir", old.dir / "restored")
        require(restored.returncode == 0, last_line(restored))
        with Local(restored=old.dir / "restored") as new:
            for line in (old.dir / "restored/undone.jsonl").read_text().splitlines():
                body = '{"ops":' + line[line.index("["):]
                sent = subprocess.run([BINARY, "send", "-", "--cluster", new.file], input=body, text=True, capture_output=True)
            return sent.returncode == 0 or '"unchecked"' in line, f"`send` exits with {sent.returncode}: {last_line(sent)[:200]}"


def check():
    is_right, seen = replay(800)
    require(is_right, f"the control failed: {seen}")
    print("control: a refund of 800 orders is sent again")
    return replay(900)


run(check)
