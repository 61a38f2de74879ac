#!/usr/bin/env python3
"""When `status` says that a halted group needs its newer disks back, putting them back must lose nothing.

One replica of a shard is behind, and the disks of the other two are taken away. One of those nodes starts on an
empty disk. The operator runs the `vouch` that `status` prints, the shard halts before it has served anybody, and
`status` says "Put back newer disks, or accept the loss". The operator does the first, as `docs/recovery.md`
describes it: all of the shard's nodes are stopped, both disks go back, and the hosts reboot.

The vouch has begun a new era of the marks, which the replica that was behind still has. So both complete replicas
set their files aside for its sake, and the shard can then go on only without its confirmed sales.

The control leaves out the vouch.
"""

import json
import re
import shutil
import time

from cluster import kv, new_id, require, run, tally
from fleet import Fleet
from operated import eventually

SHARD = "seats-0"
BEHIND, EMPTIED, AWAY = (f"{SHARD}{letter}" for letter in "cba")
SALES = 40


def advice(fleet: Fleet) -> str:
    return next((line for line in fleet.command("status").stdout.splitlines() if line.startswith(f"{SHARD} waits")), "")


def follow_advice(fleet: Fleet) -> None:
    command = re.search(r"`ledgerline (vouch --name [^`]*)`", advice(fleet))
    if command:
        print(f"      ledgerline {command[1]}")
        fleet.command(*command[1].split())


def reboot(fleet: Fleet, *names: str) -> None:
    fleet.stop(*names)
    for name in names:
        shutil.rmtree(fleet.dir / "run" / name)


def has_a_leader(fleet: Fleet) -> bool:
    return any(group["name"] == SHARD and group["leader"] for group in json.loads(fleet.command("status", "--json").stdout)["groups"])


def scene(vouches: bool) -> tuple[bool, str]:
    with Fleet(6, "--decision-groups", "1", "--spares", "0") as fleet:
        require(eventually(fleet.is_sound), "the new cluster is not sound")
        fleet.stop(BEHIND)
        require(fleet.time_to_sell(10) is not None, "nothing is sold without one replica")
        for number in range(SALES):
            require(fleet.commit(new_id(), [kv("put", f"sale-{number}", key="seat", value="sold")]) == "committed", "a sale failed")
        time.sleep(2)  # for the shard to log them, so that they leave the feed

        data, kept = fleet.dir / "data" / EMPTIED, fleet.dir / "kept"
        reboot(fleet, EMPTIED, AWAY)
        data.rename(kept)
        fleet.start(EMPTIED, BEHIND)
        require(eventually(lambda: f"vouch --name {EMPTIED}" in advice(fleet), 15), f"no vouch is offered: {advice(fleet)}")
        if vouches:
            follow_advice(fleet)
            require(eventually(lambda: "Put back newer disks" in advice(fleet), 15), f"the shard did not halt: {advice(fleet)}")
            print(f"      {advice(fleet)}")

        reboot(fleet, EMPTIED, BEHIND)
        shutil.rmtree(data)
        kept.rename(data)
        fleet.start(BEHIND, EMPTIED, AWAY)
        serves = eventually(lambda: has_a_leader(fleet), 15)
        discarded = sum("not in its group's history" in fleet.log(name) for name in (EMPTIED, AWAY))
        for _ in range(0 if serves else 6):
            if not has_a_leader(fleet):
                print(f"      {advice(fleet)}")
                follow_advice(fleet)
                time.sleep(3)
        require(has_a_leader(fleet), f"the shard never served: {advice(fleet)}")
        left = sum(row["partition"].startswith("sale-") for row in fleet.export("seats"))
        how = "by itself" if serves else "only after further vouches"
        return serves and left == SALES, f"{discarded} complete replicas were set aside, the shard served {how}, and {left} of {SALES} sales are left"


def check() -> tuple[bool, str]:
    held, seen = scene(vouches=False)
    require(held, f"the control failed: {seen}")
    print(f"ok    control: {seen}")
    return tally("cases that lose sales", [("the disks go back after the halt", *scene(vouches=True))])


run(check, limit_s=180)
