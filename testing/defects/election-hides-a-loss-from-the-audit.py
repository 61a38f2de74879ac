#!/usr/bin/env python3
"""A base must give no instant after a shard's loss, also if the shard changes its leader before its next commit.

The audit sees a loss only if one and the same leader lacked commits and then served. Here the vouched leader logs that
it goes on, and hands over. Its successor lacks nothing. So `restore` lays the later commits over the data from before
the loss, and reports no loss. The archiver is paused meanwhile, which stands for the time that a real base takes.

In the control the leader stays.
"""

import os
import signal
import time

from archived import Local, command, last_line, lose_a_group, until
from cluster import kv, ledger, require, run, transfer

SEAT = kv("get", "gala", key="A1")


def buy(cluster, buyer):
    read = cluster.read([SEAT]).body
    require(read["results"][0]["value"] is None, "the seat is taken")
    ops = [kv("put", "gala", key="A1", value=buyer), transfer(buyer, "gala", 100)]
    reply = cluster.commit(ops, snapshot=read["snapshot"], reads=[SEAT])
    require(reply.ok, f"a sale got {reply}")
    return reply.body["timestamp"]


def trial(changes_its_leader):
    with Local() as old:
        place = old.dir / "archive"
        archiver = old.start_archiver(place)
        old.commit_for_sure([ledger("open", name, overdraft=True) for name in ("ann", "bob", "gala")])
        buy(old, "ann")
        time.sleep(2)
        os.kill(archiver.pid, signal.SIGSTOP)
        lose_a_group(old, "seats-0")
        if changes_its_leader:
            leader = lambda: old.groups().get("seats-0", {}).get("leader")
            first = leader()
            old.must("drain", "--name", first)
            require(until(lambda: leader() not in (None, first), 20), "the leader did not change")
        instant = buy(old, "bob")
        old.commit_for_sure([kv("put", "gala", key="A2", value="cy")])
        os.kill(archiver.pid, signal.SIGCONT)
        old.stop_archiver(archiver)
        require("has every commit up to" in (old.dir / "stderr").read_text(), "the archiver did not catch up")
        old.kill(old.nodes)
        print(command("archive", "verify", place).stdout, end="")
        restored = command("restore", "--from", place, "--at", instant, "--dir", old.dir / "restored")
        if restored.returncode != 0:
            return "went on from a loss" in restored.stderr, f"it is refused: {last_line(restored)}"
        with Local(restored=old.dir / "restored") as new:
            owner, takings = new.must_read(SEAT)["value"], new.must_read(ledger("balance", "gala"))["balance"]
            status = new.operate("status").returncode
        return status == 4, f"it is restored, {takings} was paid for {owner}'s seat of 100, and `status` exits with {status}"


def check():
    is_right, seen = trial(changes_its_leader=False)
    print(f"control: {seen}")
    require(is_right, "the control failed")
    return trial(changes_its_leader=True)


run(check, 150)
