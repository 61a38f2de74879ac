#!/usr/bin/env python3
"""When `status` says that a halted decision group needs its newer disks back, putting them back must lose nothing.

Two coordinators' processes of six are down, on machines that stay up. The other four sell, and then lose their disks.
Two of those start on empty ones, and the two that were down start too. The operator runs the vouches that `status` prints.
The group halts before it has served anybody, and `status` says "Put back newer disks, or accept the loss".
The operator stops every coordinator, puts the four disks back, and reboots all six.

Both members that had not rebooted said at their start that the group was in use. One was then elected, and took that
back. The other went by the earlier word, and noted the halted leader's entries as served. So all four complete replicas
set their files aside for its sake.

In the control the two that were down have rebooted before they start.
"""

import re
import shutil
import time
from collections import Counter
from collections.abc import Callable

from cluster import in_background, kv, new_id, require, run
from fleet import Fleet
from operated import eventually

SALES = 40


def advice(fleet: Fleet) -> str:
    return " ".join(line for line in fleet.command("status").stdout.splitlines() if " waits: " in line and "it needs" not in line)


def vouch_until(fleet: Fleet, is_over: Callable[[], bool]) -> bool:
    for _ in range(12):
        if eventually(is_over, 3):
            return True
        if command := re.search(r"`ledgerline (vouch --name (?!NAME)[^`]*)`", advice(fleet)):
            fleet.command(*command[1].split())
    return False


def reboot(fleet: Fleet, *names: str) -> None:
    fleet.stop(*names)
    for name in names:
        shutil.rmtree(fleet.dir / "run" / name, ignore_errors=True)


def move_disks(fleet: Fleet, names: list[str], source: str, target: str) -> None:
    (fleet.dir / target).mkdir(exist_ok=True)
    for name in names:
        (fleet.dir / source / name).rename(fleet.dir / target / name)


def scene(have_rebooted: bool) -> tuple[bool, str]:
    with Fleet(6, "--decision-groups", "1", "--spares", "0") as fleet:
        require(eventually(fleet.is_sound), "the new cluster is not sound")
        lost, behind = fleet.coordinators[:4], fleet.coordinators[4:]
        emptied = lost[:2]
        fleet.stop(*behind)
        fleet.frozen.update(behind)
        require(fleet.time_to_sell(10) is not None, "nothing is sold without two members")
        sales = [new_id() for _ in range(SALES)]
        for id in sales:
            require(fleet.commit(id, [kv("put", f"sale-{id}", key="seat", value="sold")]) == "committed", "a sale failed")
        time.sleep(2)  # for the shards to log them

        reboot(fleet, *lost, *behind * have_rebooted)
        move_disks(fleet, lost, "data", "newer")
        fleet.start(*emptied, *behind)
        require(vouch_until(fleet, lambda: "Put back newer disks" in advice(fleet)), f"the group did not halt: {advice(fleet)}")
        time.sleep(1)

        reboot(fleet, *emptied, *behind)
        move_disks(fleet, emptied, "data", "older")
        move_disks(fleet, lost, "newer", "data")
        fleet.start(*fleet.coordinators)
        fleet.frozen.clear()
        serves = fleet.time_to_sell(15) is not None
        discarded = sum('not in its group\'s history group="decision-0"' in fleet.log(name) for name in lost)
        if not serves:
            print(f"      {advice(fleet)}")
            vouch_until(fleet, lambda: fleet.time_to_sell(1) is not None)
        answers = [in_background(lambda id=id: fleet.call(f"/v1/transactions/{id}/resolve?timeout_ms=5000", limit_s=7)) for id in sales]
        told = Counter(it.result()[1].get("outcome") for it in answers)
        how = "sales resume by themselves" if serves else "nothing is sold without further vouches"
        return serves and told["committed"] == SALES, f"{discarded} newer disks of 4 are set aside, {how}, and `resolve` says {dict(told)}"


def check() -> tuple[bool, str]:
    held, seen = scene(have_rebooted=True)
    require(held, f"the control failed: {seen}")
    print(f"ok    control: {seen}")
    return scene(have_rebooted=False)


run(check, limit_s=240)
