#!/usr/bin/env python3
"""If the old machine returns after a rebuild, no commit may be lost, and two bad disks of six must do no harm.

The cluster is what `init` makes of its hosts, with no setting changed. Nobody vouches, and nothing depends on timing.

1. A partition cuts off half of the hosts, X among them. They keep running. Nothing is sold.
2. The operator rebuilds X on an empty disk at another address, and Ann tries for some seats on that side.
3. A host of that side gets an empty disk, and comes up on the other. Bob tries for the same seats there.
4. The network is whole again, and the cluster must sell.

Either side may wait. In release 0.4 neither did: each newcomer rejoined on the answers of half, and Bob got Ann's seats.
With `--majority` one host fewer is cut off, and Ann must get her seats.
With `--copies` both get a copy of their disk from before the partition. Unknown options go to `init`, such as `--old-disks 2`."""

import sys
import time

sys.dont_write_bytecode = True
from cluster import in_background, kv, new_id, require, run
from operated import eventually
from recovery_partitions import Divided, enter_a_network_of_its_own, options

ARGS, FOR_INIT = options().parse_known_args()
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


def check() -> tuple[bool, str]:
    with Divided(ARGS.hosts, *FOR_INIT) as fleet:
        require(eventually(fleet.is_sound), "the new cluster is not sound")
        time.sleep(3)  # for the leaders to settle
        # X and the lost disk are in one zone, so no shard has more than one bad disk. A second zone is behind the cut.
        x, neighbour, _ = (fleet.host_of(name) for name in reversed(fleet.groups()["seats-0"]["members"]))
        emptied, *beside_x = (host for host in fleet.zone_of(x) if host != x)
        behind = [x, *fleet.zone_of(neighbour), *beside_x][: ARGS.hosts // 2 - ARGS.majority]
        if ARGS.copies:
            fleet.copy_disks(x, emptied)

        fleet.cut_off(*behind)
        time.sleep(2)
        fleet.rebuild_elsewhere(x, ARGS.hosts + 1)
        fleet.call_only(*fleet.but(*behind))
        anns = buy(fleet, "ann", 10)
        require(all(fleet.children[name].poll() is None for name in fleet.on(ARGS.hosts + 1)), "a rebuilt node does not run")
        if ARGS.majority and len(anns) < len(ROWS):
            return False, f"a majority sells only {len(anns)} seats of {len(ROWS)}"
        if ARGS.majority and not eventually(lambda: 'up to date group="catalog"' in fleet.log(fleet.coordinators_on(ARGS.hosts + 1)[0]), 10):
            return False, "a majority does not admit the rebuilt machine"

        fleet.stop(*fleet.on(emptied))
        fleet.cut_off(*behind, emptied)
        fleet.replace_disk(emptied)
        fleet.call_only(*behind[1:])
        time.sleep(5)
        denied = list(fleet.resolve(anns.values()).values()).count("aborted")
        bobs = buy(fleet, "bob", 8)
        twice = set(anns) & set(bobs)
        print(f"Ann got {len(anns)} seats; {denied} of those sales are called aborted; Bob got {len(bobs)} seats, and {len(twice)} of hers")

        fleet.cut_off()
        fleet.call_only(*fleet.but(x))
        time.sleep(3)  # for the two sides to meet
        faults = [f"{len(twice)} seats are sold twice"] * bool(twice) + [f"{denied} acknowledged sales are called aborted"] * bool(denied)
        faults += fleet.faults_once_whole()
        fleet.switch_off_the_replaced(x)
        faults += fleet.faults_in_the_end([*anns.values(), *bobs.values()])
        return not faults, ", and ".join(faults) or "no seat is sold twice, and sales resume"


enter_a_network_of_its_own()
run(check, limit_s=170)
