#!/usr/bin/env python3
"""An acknowledged sale must never be called aborted, whatever the partitions, while one disk of six is lost.

The cluster is what `init` makes of six hosts. Host P is cut off, and the operator adds a host, to which P's replicas move.
Just before a decision group is moved, a zone of two hosts is cut off too, on P's side, and so misses the move.
The newcomer joins on the answers of the three that are left, and those four sell.
One of the three then gets an empty disk, and comes up on P's side. It rejoins on the answers of P and the zone, who know of no move.
So the group has two majorities, and the old one answers `resolve` with "aborted" for sales that were acknowledged.
When the network is whole again, the group has two histories, and nothing is sold.

In the control the zone is cut off half a second later, and has heard of the move. Then P's side gives no outcome.
`--replace-after-s` only saves time: give 30 as the argument for the default."""

import sys
import time
from collections import Counter

sys.dont_write_bytecode = True
from cluster import doc, in_background, kv, new_id, require, run
from fleet import payment
from operated import eventually
from recovery_partitions import Divided, enter_a_network_of_its_own

WAIT_S = int(sys.argv[1]) if sys.argv[1:] else 5
MOVE = r'moving a replica group="(catalog|decision)'


def story(late_s: float) -> list[str] | None:
    """The sales that are called aborted. `None` if the cut did not fall where it should."""
    with Divided(6, replace_after_s=WAIT_S) as fleet:
        require(eventually(fleet.is_sound), "the new cluster is not sound")
        time.sleep(3)  # for the leaders to settle
        planner = fleet.groups()["catalog"]["leader"]
        home = fleet.host_of(planner)
        former = next(host for host in fleet.hosts if host % 3 != home % 3)
        zone = [host for host in fleet.hosts if host % 3 not in (home % 3, former % 3)]
        emptied = next(host for host in fleet.but(home, former, *zone))

        fleet.cut_off(former)
        time.sleep(WAIT_S + 4)
        fleet.add_host(7, f"z{former % 3}")
        # The planner moves two replicas a second, so the last two follow a second after these.
        earlier_moves = fleet.await_line(planner, 'moving a replica group="decision-2', 20)
        time.sleep(max(0, earlier_moves + 1 + late_s - time.time()))
        fleet.cut_off(former, *zone)
        time.sleep(2)
        moved = [line.split('"')[1] for _, line in fleet.logged(planner, MOVE)]
        has_heard = any(fleet.logged(name, 'holds the replica no longer group="decision-4') for name in fleet.coordinators_on(former))
        if len(moved) < 6 or has_heard != (late_s > 0):
            print(f"the cut missed its moment: {len(moved)} groups moved, and P has {'' if has_heard else 'not '}heard of the last")
            return None
        time.sleep(WAIT_S + 3)

        fleet.frozen = set(fleet.on(former, *zone))  # only so that the buyers call the others
        sales = {id: [kv("put", "row", key=id, value="sold"), payment(0), doc("put", "row", key=id, body=1)] for id in (new_id() for _ in range(40))}
        answers = {id: in_background(lambda id=id: fleet.commit(id, sales[id])) for id in sales}
        sold = [id for id in sales if answers[id].result() == "committed"]
        require(sold, f"nothing is sold:\n{fleet.command('status').stdout}")

        fleet.stop(*fleet.on(emptied))
        fleet.cut_off(former, *zone, emptied)
        fleet.replace_disk(emptied)
        time.sleep(6)
        fleet.frozen = set(fleet.on(*fleet.but(*zone)))
        answers = {id: in_background(lambda id=id: fleet.call(f"/v1/transactions/{id}/resolve?timeout_ms=4000", limit_s=6)) for id in sold}
        told = {id: answers[id].result()[1] for id in sold}
        denied = [id for id in sold if told[id].get("outcome") == "aborted"]
        print(f"the zone is cut off {'after' if late_s > 0 else 'just before'} the last move: of {len(sold)} acknowledged sales, `resolve` says", dict(Counter(it.get("outcome") for it in told.values())))

        fleet.cut_off()
        fleet.frozen = set()
        took = fleet.time_to_sell(10)
        print("with the network whole,", "nothing is sold in 10 s" if took is None else f"a sale takes {took:.1f} s")
        for line in fleet.command("status").stdout.splitlines():
            if "two histories" in line:
                print(line)
        return denied


def first_staged(late_s: float) -> list[str]:
    results = (story(late_s) for _ in range(3))
    denied = next((it for it in results if it is not None), None)
    require(denied is not None, "the cut did not fall between the planner's last census and its move")
    return denied


def check() -> tuple[bool, str]:
    require(not first_staged(0.5), "a sale is called aborted in the control")
    denied = first_staged(-0.15)
    return not denied, f"{len(denied)} acknowledged sales are called aborted"


enter_a_network_of_its_own()
run(check, limit_s=125 + 10 * WAIT_S)
