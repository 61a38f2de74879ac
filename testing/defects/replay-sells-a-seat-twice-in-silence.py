#!/usr/bin/env python3
"""The replay of "After a mass deletion" must leave a seat that was sold twice with its first buyer, and show an abort.

docs/backup.md, step 5: "Look into every other abort: a freed seat may have been sold twice. Moving leaves it with the
first, and drops the second's purchase." But a line of `undone.jsonl` has an interactive transaction's writes without
the reads that they rested on. So a sale that `transact` made, having read that the seat was free, is sent again as a
blind write. It commits: both buyers have paid, the second has the seat, and there is no abort to look into.

In the control the second sale has the condition `absent` in place of the read.
"""

import subprocess

from archived import Local, command, last_line
from cluster import BINARY, kv, ledger, require, run, transfer

SEAT = kv("get", "gala", key="A1")


def buy(cluster, buyer, is_interactive):
    seat, payment = kv("put", "gala", key="A1", value=buyer), transfer(buyer, "gala", 100)
    if is_interactive:
        read = cluster.read([SEAT]).body
        require(read["results"][0]["value"] is None, "the seat is taken")
        reply = cluster.commit([seat, payment], snapshot=read["snapshot"], reads=[SEAT])
    else:
        reply = cluster.commit([seat | {"if": "absent"}, payment])
    require(reply.ok, f"a sale got {reply}")
    return reply.body["timestamp"]


def after_the_move(is_interactive):
    with Local() as old:
        archiver = old.start_archiver(old.dir / "archive")
        old.must_commit([ledger("open", name, overdraft=True) for name in ("ann", "bob", "gala")])
        instant = buy(old, "ann", is_interactive)
        mistake = old.commit_for_sure([kv("delete", "gala", key="A1")])
        buy(old, "bob", is_interactive)
        old.stop_archiver(archiver)
        old.kill(old.nodes)
        restored = command("restore", "--from", old.dir / "archive", "--at", instant, "--dir", old.dir / "restored")
        require(restored.returncode == 0, last_line(restored))
        [line] = [it for it in (old.dir / "restored/undone.jsonl").read_text().splitlines() if f'"timestamp":"{mistake}"' not in it]
        with Local(restored=old.dir / "restored") as new:
            require(new.must_read(SEAT)["value"] == "ann", "the restored cluster lacks the first sale")
            body = '{"ops":' + line[line.index("["):]
            sent = subprocess.run([BINARY, "send", "-", "--cluster", new.file], input=body, text=True, capture_output=True)
            return sent.returncode, new.must_read(SEAT)["value"], new.must_read(ledger("balance", "gala"))["balance"]


def check():
    control = after_the_move(is_interactive=False)
    require(control == (3, "ann", 100), f"the control gave {control}")
    print("control: the second sale, with a condition, is aborted")
    status, owner, takings = after_the_move(is_interactive=True)
    return status != 0 and (owner, takings) == ("ann", 100), f"`send` exits with {status}, ann's seat is {owner}'s, and {takings} was paid for a seat of 100"


run(check)
