#!/usr/bin/env python3
"""`ledgerline old-disks` on six hosts: a lower number lets four resume, and disks from its time do not bring it back once it is raised."""

import shutil
import sys
import time

sys.dont_write_bytecode = True
from cluster import require, run, tally
from fleet import Crowd, Fleet
from operated import eventually


def sells_with(fleet: Fleet, hosts: list[int]) -> bool:
    """After a power cut of everything. The rest then return too."""
    fleet.silence(*fleet.hosts)
    fleet.boot(*hosts)
    sells = fleet.time_to_sell(8) is not None
    fleet.boot(*fleet.but(*hosts))
    require(eventually(fleet.is_sound, 30), "it is not sound with every machine back")
    return sells


def check() -> tuple[bool, str]:
    cases = []

    def expect(name: str, is_so: bool, seen: str = "") -> None:
        cases.append((name, is_so, seen.strip()))

    with Fleet(6) as fleet:
        dead = fleet.zone_of(1)
        four = fleet.but(*dead)
        restored = [name for name in fleet.on(*four) if name in fleet.coordinators][:2]
        with Crowd(fleet) as crowd:
            said = fleet.command("old-disks", "3")
            expect("more than a minority is refused", said.returncode != 0 and "from 0 to 2" in said.stderr, said.stderr)
            said = fleet.command("old-disks", "1")
            expect("it is lowered", said.returncode == 0 and "4 of a group's 6" in fleet.command("status").stdout, said.stdout)
            expect("four resume", sells_with(fleet, four))

            fleet.stop(*restored)
            for name in restored:
                shutil.copytree(fleet.dir / "data" / name, fleet.dir / "copies" / name)
            fleet.start(*restored)
            fleet.silence(dead[0])
            said = fleet.command("old-disks", "default")
            expect("a silent coordinator is named", said.returncode != 0 and "may not" in said.stderr, said.stderr)
            fleet.boot(dead[0])
            expect("it is raised", eventually(lambda: fleet.command("old-disks", "default").returncode == 0, 15))

            time.sleep(1)
            fleet.silence(*fleet.hosts)
            fleet.stop(*restored)
            for name in restored:
                shutil.rmtree(fleet.dir / "data" / name)
                shutil.copytree(fleet.dir / "copies" / name, fleet.dir / "data" / name)
            fleet.start(*restored)
            expect("four wait, of which two are from before", not sells_with(fleet, four))
        faults = crowd.faults()
        expect("the stores agree with the buyers", not faults, "; ".join(faults))
    return tally("steps that went wrong", cases)


run(check, limit_s=200)
