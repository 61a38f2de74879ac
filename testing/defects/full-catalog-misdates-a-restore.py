#!/usr/bin/env python3
"""`restore --at DATE` must keep no commit from after that date, although the catalog's disks were nearly full.

On such disks the catalog logs no dates, but goes on issuing timestamps. Where the decision groups are on other hosts,
sales go on, and all get the date at which the spell began. So a restore to a date within it has the whole spell.

The control is the same with room on the disks.
"""

import time

from archived import Local, command, last_line
from cluster import kv, require, run
from disks import MB, enter_own_mounts, give_small_disks, used_bytes


def seat_before_its_deletion(is_full):
    with Local("--shape", "groups=1,coordinators=6") as old:
        groups, place = old.groups(), old.dir / "archive"
        catalog = [node for node in old.nodes if node.name in groups["catalog"]["members"]]
        require(not set(groups["catalog"]["members"]) & set(groups["decision-0"]["members"]), "the groups share a node")
        give_small_disks(old, catalog, 200)
        archiver = old.start_archiver(place)

        def sell(seconds):
            for _ in range(5 * seconds):
                old.commit_for_sure([kv("add", "gala", key="sold", delta=1)])
                time.sleep(0.2)

        old.commit_for_sure([kv("put", "gala", key="A1", value="ann")])
        sell(2)
        for node in catalog if is_full else []:
            (node.data / "clutter").write_bytes(bytes(194 * MB - used_bytes(node)))
        sell(6)
        date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        sell(5)
        old.commit_for_sure([kv("delete", "gala", key="A1")])
        for node in catalog:
            (node.data / "clutter").unlink(missing_ok=True)
        sell(5)
        old.stop_archiver(archiver)
        old.kill(old.nodes)
        restored = command("restore", "--from", place, "--at", date, "--dir", old.dir / "restored")
        if restored.returncode != 0:
            return f"refused: {last_line(restored)}"
        with Local(restored=old.dir / "restored") as new:
            return new.must_read(kv("get", "gala", key="A1"))["value"]


def check():
    control = seat_before_its_deletion(is_full=False)
    require(control == "ann", f"the control gave {control}")
    print("control: with room on the disks, the seat is ann's")
    seat = seat_before_its_deletion(is_full=True)
    return seat is not None, f"restored to 5 s before its deletion, the seat is {seat or 'deleted'}"


enter_own_mounts()
run(check, limit_s=150)
