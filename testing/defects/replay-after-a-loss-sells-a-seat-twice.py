#!/usr/bin/env python3
"""A line of `undone.jsonl` must not overwrite a sale that its transaction never saw.

Ann buys a seat. The shard loses its disks and goes on empty, so Bob reads that the seat is free, and buys it too. The
operator restores an instant from before the loss, and sends the later lines again. The restore works out what Bob read
from the earlier lines, as if nothing had been lost. So his line has no check, or one that the seat is Ann's, and commits.

In the control a delete frees the seat, and its line is left out.
"""

import subprocess

from archived import Local, command, last_line, lose_a_group
from cluster import BINARY, kv, ledger, require, run, tally, transfer

SEAT = kv("get", "gala", key="A1")


def buy(cluster, buyer):
    read = cluster.read([SEAT]).body
    require(read["results"][0]["value"] is None, "the seat is taken")
    ops = [kv("put", "gala", key="A1", value=buyer), transfer(buyer, "gala", 100)]
    reply = cluster.commit(ops, snapshot=read["snapshot"], reads=[SEAT])
    require(reply.ok, f"a sale got {reply}")
    return reply.body["timestamp"]


def replay(old, name, instant):
    home = old.dir / f"restored-{instant}"
    restored = command("restore", "--from", old.dir / "archive", "--at", instant, "--dir", home)
    require(restored.returncode == 0, last_line(restored))
    warnings = [it for it in restored.stderr.splitlines() if it.startswith("warning")]
    lines = [it for it in (home / "undone.jsonl").read_text().splitlines() if "kv.delete" not in it]
    require(any('"bob"' in it for it in lines), "the list lacks the second sale")
    with Local(restored=home) as new:
        send = [BINARY, "send", "-", "--cluster", new.file]
        bodies = ['{"ops":' + it[it.index("["):] for it in lines]
        statuses = [subprocess.run(send, input=it, text=True, capture_output=True).returncode for it in bodies]
        owner, takings = new.must_read(SEAT)["value"], new.must_read(ledger("balance", "gala"))["balance"]
    seen = f"`send` exits with {statuses}, the seat is {owner}'s, {takings} was paid, warnings {warnings}, last line {bodies[-1]}"
    return name, (owner, takings) == ("ann", 100), seen


def cases(free_the_seat):
    with Local() as old:
        archiver = old.start_archiver(old.dir / "archive")
        opened = old.commit_for_sure([ledger("open", name, overdraft=True) for name in ("ann", "bob", "gala")])
        sold = buy(old, "ann")
        # By its end the coordinators have let go of the sale, so they cannot give it to the shard again.
        old.must("backup", "--to", old.dir / "other")
        free_the_seat(old)
        buy(old, "bob")
        old.stop_archiver(archiver)
        old.kill(old.nodes)
        return [replay(old, "restored to before both sales", opened), replay(old, "restored to the first sale", sold)]


def check():
    control = cases(lambda old: old.must_commit([kv("delete", "gala", key="A1")]))
    require(all(right for _, right, _ in control), f"the control gave {control}")
    print("control: after a delete, the second sale is aborted")
    return tally("replays that sold the seat twice", cases(lambda old: lose_a_group(old, "seats-0")))


run(check, 150)
