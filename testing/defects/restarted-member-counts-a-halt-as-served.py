#!/usr/bin/env python3
"""Putting the newer disks back as `docs/recovery.md` says must undo a mistaken restore that has served nobody.

One member's process is down, on a machine that stays up. The others are restored from a backup by mistake, all start,
and the group halts. The operator stops all of the group's nodes, puts the newer disks back, and reboots "those hosts".
Nobody vouches, and no client calls meanwhile.

The member whose disk stays where it is thus restarts without a reboot. It takes its group to be in use, and has forgotten
that the halted leader was not. The group stops with "two histories", and only `vouch --accept-loss` ends that.

In the controls that member's machine reboots with the others when the newer disks go back.
"""

import shutil
import time

from cluster import kv, require, run, tally
from fleet import Fleet
from operated import eventually

SALES = 40


def advice(fleet: Fleet) -> str:
    return " ".join(line for line in fleet.command("status").stdout.splitlines() if " waits: " in line and "it needs" not in line)


def reboot(fleet: Fleet, *names: str) -> None:
    fleet.stop(*names)
    for name in names:
        shutil.rmtree(fleet.dir / "run" / name)


def swap_disks(fleet: Fleet, names: list[str], away: str, back: str) -> None:
    (fleet.dir / away).mkdir()
    for name in names:
        (fleet.dir / "data" / name).rename(fleet.dir / away / name)
        (fleet.dir / back / name).rename(fleet.dir / "data" / name)


def scene(is_a_shard: bool, all_reboot: bool) -> tuple[bool, str]:
    with Fleet(6, "--decision-groups", "1", "--spares", "0") as fleet:
        require(eventually(fleet.is_sound), "the new cluster is not sound")
        *restored, down = members = [f"seats-0{letter}" for letter in "abc"] if is_a_shard else fleet.coordinators
        fleet.stop(down)
        fleet.frozen.add(down)
        require(fleet.time_to_sell(10) is not None, "nothing is sold without one member")

        fleet.stop(*restored)
        for name in restored:
            shutil.copytree(fleet.dir / "data" / name, fleet.dir / "backup" / name)
        fleet.start(*restored)
        require(fleet.time_to_sell(10) is not None, "nothing is sold after the backup")
        for number in range(SALES):
            sale = [kv("put", f"sale-{number}", key="seat", value="sold")]
            require(fleet.time_to_commit(sale, 5) is not None, "a sale failed")
        time.sleep(2)  # for the shards to log them

        reboot(fleet, *restored)
        swap_disks(fleet, restored, "newer", "backup")
        fleet.start(*members)
        require(eventually(lambda: "Put back newer disks" in advice(fleet), 20), f"the group did not halt: {advice(fleet)}")
        time.sleep(1)

        fleet.stop(down)
        reboot(fleet, *(members if all_reboot else restored))
        swap_disks(fleet, restored, "older", "newer")
        fleet.start(*members)
        fleet.frozen.clear()
        if fleet.time_to_sell(15) is None:
            return False, f"nothing is sold for 15 s: {advice(fleet)}"
        left = sum(row["partition"].startswith("sale-") for row in fleet.export("seats"))
        return left == SALES, f"sales go on, and {left} of {SALES} are there"


def check() -> tuple[bool, str]:
    cases = []
    for name, is_a_shard in (("the coordinators", False), ("a shard", True)):
        held, seen = scene(is_a_shard, all_reboot=True)
        require(held, f"the control for {name} failed: {seen}")
        print(f"ok    control for {name}: {seen}")
        cases.append((name, *scene(is_a_shard, all_reboot=False)))
    return tally("groups that stay stopped", cases)


run(check, limit_s=210)
