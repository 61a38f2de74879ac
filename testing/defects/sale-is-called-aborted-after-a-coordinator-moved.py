#!/usr/bin/env python3
"""An acknowledged sale must never be called aborted, whatever the partitions, while one disk of six is lost.

The cluster is what `init` makes of its hosts. Host P is cut off, and the operator adds a host, to which P's replicas move.
Just before the last decision groups are moved, more hosts are cut off on P's side, until that has half. They miss the move.
Buyers call the other side. One host of that side then gets an empty disk, and comes up on P's side, where each sale is resolved.
When the network is whole again, the cluster must sell.

The groups that moved last may wait. In release 0.4 their newcomer joined on the answers of half, and so did the emptied replica.
They then had two majorities, and the old one answered "aborted" for sales that were acknowledged.
With `--majority` one host fewer is cut off, and the buyers' side must sell.
With `--copies` the host gets a copy of its disk from before the move. The default wait for a silent host is 30 s, which only takes longer."""

import sys
import time
from collections import Counter

sys.dont_write_bytecode = True
from cluster import doc, in_background, kv, new_id, require, run
from fleet import payment
from operated import eventually
from recovery_partitions import Divided, enter_a_network_of_its_own, options

PARSER = options()
PARSER.add_argument("--replace-after-s", type=int, default=5)
ARGS = PARSER.parse_args()
WAIT_S = ARGS.replace_after_s
EARLY_S = 0.15  # the planner goes by answers up to 0.3 s old
MOVE = r'moving a replica group="(catalog|decision)'


def story() -> list[str] | None:
    """The faults. `None` if the cut did not fall where it should."""
    with Divided(ARGS.hosts, replace_after_s=WAIT_S) as fleet:
        require(eventually(fleet.is_sound), "the new cluster is not sound")
        time.sleep(3)  # for the leaders to settle
        groups = [name for name in fleet.groups() if name.startswith(("catalog", "decision"))]
        planner = fleet.groups()["catalog"]["leader"]
        home = fleet.host_of(planner)
        former = next(host for host in fleet.hosts if host % 3 != home % 3)
        zone = [host for host in fleet.hosts if host % 3 not in (home % 3, former % 3)]
        # These are in P's zone, so no shard loses a third replica.
        emptied, *beside_former = (host for host in fleet.zone_of(former) if host != former)
        behind = [former, *zone, *beside_former][: ARGS.hosts // 2 - ARGS.majority]
        if ARGS.copies:
            fleet.copy_disks(emptied)

        fleet.cut_off(former)
        time.sleep(WAIT_S + 4)
        fleet.add_host(ARGS.hosts + 1, f"z{former % 3}")
        # The planner moves two replicas a second, so the last follow a second after this one.
        earlier = groups[(len(groups) - 1) // 2 * 2 - 1]
        earlier_moves = fleet.await_line(planner, f'moving a replica group="{earlier}', 20)
        time.sleep(max(0, earlier_moves + 1 - EARLY_S - time.time()))
        fleet.cut_off(*behind)
        time.sleep(2)
        moved = fleet.logged(planner, MOVE)
        has_heard = any(fleet.logged(name, f'holds the replica no longer group="{groups[-1]}') for name in fleet.coordinators_on(former))
        if len(moved) < len(groups) or has_heard:
            print(f"the cut missed its moment: {len(moved)} groups moved, and P has {'' if has_heard else 'not '}heard of the last")
            return None
        time.sleep(WAIT_S + 3)

        fleet.call_only(*fleet.but(*behind))
        sales = {id: [kv("put", "row", key=id, value="sold"), payment(0), doc("put", "row", key=id, body=1)] for id in (new_id() for _ in range(40))}
        answers = {id: in_background(lambda id=id: fleet.commit(id, sales[id])) for id in sales}
        sold = [id for id in sales if answers[id].result() == "committed"]
        if ARGS.majority and not sold:
            return ["a majority sells nothing"]

        fleet.stop(*fleet.on(emptied))
        fleet.cut_off(*behind, emptied)
        fleet.replace_disk(emptied)
        time.sleep(6)
        fleet.call_only(*behind[1:])
        told = Counter(fleet.resolve(sold).values())
        print(f"of {len(sold)} acknowledged sales, `resolve` says", dict(told))

        fleet.cut_off()
        fleet.call_only(*fleet.hosts)
        faults = [f"{told['aborted']} acknowledged sales are called aborted"] * bool(told["aborted"])
        return faults + fleet.faults_once_whole() + fleet.faults_in_the_end(sold)


def check() -> tuple[bool, str]:
    faults = next((it for it in (story() for _ in range(3)) if it is not None), None)
    require(faults is not None, "the cut did not fall between the planner's last census and its move")
    return not faults, ", and ".join(faults) or "no sale is called aborted, and sales resume"


enter_a_network_of_its_own()
run(check, limit_s=200 + 10 * WAIT_S)
