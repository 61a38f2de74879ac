#!/usr/bin/env python3
"""Power cuts at random, one after another on one cluster, while buyers compete for seats and read them.

    random-power-cuts.py [--hosts 12] [--old-disks N] [--rounds 6] [--seed 0] [--beside BINARY]

Each spares some hosts and kills as many as the cluster can do without. Or it puts back as many coordinators' disks as may be old.
Without those, sales must resume within 5 s. With every machine back they always must, and nobody vouches.
With `--beside`, that earlier build makes the cluster and keeps running every other host."""

import argparse
import random
import shutil
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
import operated
from cluster import BINARY, require, run, tally
from fleet import Fleet, Rivals
from operated import eventually


class Mixed(Fleet):
    earlier = BINARY

    def spawn(self, name: str, *words: object, cwd: Path | None = None) -> None:
        operated.BINARY = BINARY if self.host_of(name) % 2 else self.earlier
        super().spawn(name, *words, cwd=cwd)
        operated.BINARY = self.earlier


def cut(fleet: Fleet, dice: random.Random, old_disks: int) -> tuple[str, bool, str]:
    hosts = dice.sample(fleet.hosts, len(fleet.hosts))
    zone = dice.sample(fleet.zone_of(hosts[0]), len(fleet.hosts) // 3)
    dead = zone[: len(hosts) // 2 - max(old_disks, 1)]
    others = [host for host in hosts if host not in dead]
    old = dice.choice([0, old_disks])
    restored = [name for name in fleet.on(*others[:old]) if name in fleet.coordinators]
    spared = others[old:][: dice.choice([0, 1, 2, len(zone)])]
    for name in restored:
        fleet.stop(name)
        shutil.copytree(fleet.dir / "data" / name, fleet.dir / "copies" / name)
        fleet.start(name)
    time.sleep(dice.uniform(1, 2))
    fleet.silence(*fleet.but(*spared))
    fleet.stop(*restored)
    for name in restored:
        shutil.rmtree(fleet.dir / "data" / name)
        shutil.move(fleet.dir / "copies" / name, fleet.dir / "data" / name)
    time.sleep(0.5)
    fleet.boot(*fleet.but(*spared, *dead))
    again = dice.sample(others, dice.choice([0, 0, len(others) // 2, len(others)]))
    if again:
        time.sleep(dice.uniform(0.2, 2))
        fleet.boot(*again)
    took = fleet.time_to_sell(8)
    time.sleep(1)
    fleet.boot(*dead)
    is_back = fleet.time_to_sell(15) is not None and eventually(fleet.is_sound)
    require(is_back, f"not sound with every machine back:\n{fleet.command('status').stdout}")
    story = f"{len(spared)} spared, {len(dead)} dead, {old} old, {len(again)} cut again"
    return story, old > 0 or took is not None and took <= 5, "no sale in 8 s" if took is None else f"a sale after {took:.1f} s"


def check() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in (("--hosts", 12), ("--old-disks", None), ("--rounds", 6), ("--seed", 0)):
        parser.add_argument(name, type=int, default=default)
    parser.add_argument("--beside", default=BINARY)
    arguments = parser.parse_args()
    operated.BINARY = Mixed.earlier = arguments.beside
    limit = [] if arguments.old_disks is None else ["--old-disks", str(arguments.old_disks)]
    old_disks = arguments.old_disks if limit else (arguments.hosts - 1) // 2
    dice = random.Random(arguments.seed)
    with Mixed(arguments.hosts, *limit) as fleet:
        require(eventually(fleet.is_sound), "the new cluster is not sound")
        with Rivals(fleet) as crowd:
            cases = [cut(fleet, dice, old_disks) for _ in range(arguments.rounds)]
        faults = crowd.faults()
    agreed = f"{len(crowd.outcomes)} ids, {len(crowd.sold)} sales and {crowd.reads} reads agree"
    return tally("checks that failed", [*cases, ("the record", not faults, "; ".join(faults or [agreed]))])


run(check, limit_s=900)
