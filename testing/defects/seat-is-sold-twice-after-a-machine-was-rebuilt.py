#!/usr/bin/env python3
"""If the old machine returns after a rebuild, no commit may be lost, and two bad disks of six must do no harm.

The cluster is what `init` makes of six hosts, with no setting changed. Nobody vouches, no disk is put back, and nothing depends on timing.

1. A partition cuts off three hosts, X among them. They keep running. Nothing is sold.
2. The operator rebuilds X on an empty disk at another address, as docs/recovery.md says for a group that has lost its majority.
   It rejoins on the answers of the other three, and the four sell a seat to Ann.
3. One of those three gets an empty disk, and comes up on the other side of the partition.
   It rejoins on the answers of the old X and its two neighbours, who know of no rebuild. Those four sell the same seat to Bob.

In the control the old X is switched off before the rebuild. That side then sells nothing, and Ann keeps her seat.
Any arguments go to `init`, such as `--old-disks 1`."""

import sys
import time

sys.dont_write_bytecode = True
from cluster import in_background, kv, new_id, require, run
from operated import eventually
from recovery_partitions import Divided, enter_a_network_of_its_own

ROWS = [f"row-{number}" for number in range(8)]  # enough to reach both shards


def buy(fleet: Divided, buyer: str, limit_s: float) -> dict[str, str]:
    """Tries for a seat in each row. Returns the ids that were acknowledged, by row."""

    def buy_in(row: str) -> str | None:
        end, id = time.monotonic() + limit_s, new_id()
        while time.monotonic() < end:
            status, body = fleet.call("/v1/transactions", {"id": id, "ops": [kv("put", row, key="1", value=buyer, **{"if": "absent"})], "timeout_ms": 1500})
            if status == 200 or body.get("reason") == "condition_failed":
                return id if status == 200 else None
            id = new_id() if status == 409 else id
            time.sleep(0.2)
        return None

    tries = {row: in_background(lambda row=row: buy_in(row)) for row in ROWS}
    return {row: it.result() for row, it in tries.items() if it.result()}


def story(keeps_running: bool) -> list[str]:
    with Divided(6, *sys.argv[1:]) as fleet:
        require(eventually(fleet.is_sound), "the new cluster is not sound")
        time.sleep(3)  # for the leaders to settle
        # X and the lost disk are in one zone, so no shard has more than one bad disk. A second zone is behind the cut.
        x, neighbour, third = (fleet.host_of(name) for name in reversed(fleet.groups()["seats-0"]["members"]))
        emptied, *rest = [host for host in fleet.but(x, neighbour, third) if host % 3 == x % 3] + fleet.zone_of(neighbour)
        behind = [x, *rest]

        fleet.cut_off(*behind)
        time.sleep(2)
        if not keeps_running:
            fleet.stop(*fleet.on(x))
        fleet.rebuild_elsewhere(x, 7)
        fleet.call_only(*fleet.but(*behind))
        anns = buy(fleet, "ann", 10)
        require(anns, f"nothing is sold after the rebuild:\n{fleet.command('status').stdout}")

        fleet.stop(*fleet.on(emptied))
        fleet.cut_off(*behind, emptied)
        fleet.replace_disk(emptied)
        fleet.call_only(*rest)
        time.sleep(5)
        answers = [in_background(lambda id=id: fleet.call(f"/v1/transactions/{id}/resolve?timeout_ms=3000", limit_s=5)) for id in anns.values()]
        denied = sum(it.result()[1].get("outcome") == "aborted" for it in answers)
        twice = sorted(set(anns) & set(buy(fleet, "bob", 8)))
        print(f"the old X {'keeps running' if keeps_running else 'is off'}: Ann got {len(anns)} seats; {denied} of those sales are called aborted; Bob got {len(twice)} of her seats")

        fleet.cut_off()
        fleet.call_only(*fleet.but(x))
        time.sleep(3)  # for the two sides to meet
        took = fleet.time_to_sell(10)
        print("with the network whole,", "nothing is sold in 10 s" if took is None else f"a sale takes {took:.1f} s")
        forked = [line.split()[0] for line in fleet.command("status").stdout.splitlines() if "two histories" in line]
        if forked:
            print("with two histories:", ", ".join(forked))
        return [f"{len(twice)} seats are sold twice"] * bool(twice) + [f"{denied} acknowledged sales are called aborted"] * bool(denied)


def check() -> tuple[bool, str]:
    require(not story(keeps_running=False), "the control went wrong")
    faults = story(keeps_running=True)
    return not faults, ", and ".join(faults) or "Ann keeps her seats"


enter_a_network_of_its_own()
run(check, limit_s=170)
