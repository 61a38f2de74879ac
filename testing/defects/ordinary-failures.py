#!/usr/bin/env python3
"""Ordinary failures of machines and zones, during sales, on a cluster from `init` with its default spares.

    ordinary-failures.py [--hosts 6] [--only WORD] [-- OPTIONS FOR init]

After each, a commit on every shard must succeed within 5 s. Only if the absent coordinators and as many old disks as `init`
allows for could hide a sale, nothing may be sold. Then every machine returns, and the stores are held against what buyers were told.
A power cut kills the processes and empties their runtime directories, so it tears no write."""

import argparse
import sys
import time
from collections.abc import Callable

sys.dont_write_bytecode = True
from cluster import require, run, tally
from fleet import Crowd, Fleet
from operated import eventually

PROMISED_S = 5
WAIT_S = 8
# It is given a host with a coordinator and a shard's replica. The time runs from its end.
Failure = Callable[[Fleet, int], None]


def neighbour(fleet: Fleet, host: int) -> int:
    """In the next zone."""
    return host % len(fleet.hosts) + 1


def cut(fleet: Fleet, hosts: list[int], dead: list[int], sync_ms: int = 0) -> None:
    fleet.silence(*hosts, *dead)
    time.sleep(1)
    fleet.boot(*(host for host in hosts if host not in dead), sync_ms=sync_ms)


def without_a_zone(fleet: Fleet, host: int, rebooted: list[int]) -> None:
    fleet.silence(*fleet.zone_of(host))
    require(fleet.time_to_sell(WAIT_S) is not None, "nothing is sold without a zone")
    time.sleep(1)
    cut(fleet, rebooted, [])


def patch_in_turn(fleet: Fleet, _: int) -> None:
    for host in fleet.hosts[:3]:
        require(eventually(fleet.is_sound), "a patched host does not catch up")
        fleet.shut_down(host)
        fleet.boot(host)


def restart_twice(fleet: Fleet, host: int) -> None:
    """The coordinators come back first, and are restarted before the stores are up."""
    cut(fleet, fleet.but(host), [host])
    stores = [name for name in fleet.on(*fleet.but(host)) if name not in fleet.coordinators]
    fleet.stop(*stores)
    time.sleep(3)
    fleet.stop(*fleet.on(*fleet.but(host)))
    fleet.start(*fleet.on(*fleet.but(host)))


FAILURES: dict[str, Failure] = {
    "one host dies": lambda fleet, host: fleet.silence(host),
    "a zone dies": lambda fleet, host: fleet.silence(*fleet.zone_of(host)),
    "a zone is dead, and another host reboots": lambda fleet, host: without_a_zone(fleet, host, [neighbour(fleet, host)]),
    "two zones reboot": lambda fleet, host: cut(fleet, fleet.but(*fleet.zone_of(host)), []),
    "rolling patch": patch_in_turn,
    "power cut, all return": lambda fleet, _: cut(fleet, fleet.hosts, []),
    "power cut, one machine dead": lambda fleet, host: cut(fleet, fleet.hosts, [host]),
    "power cut, one machine dead, syncs of 80 ms": lambda fleet, host: cut(fleet, fleet.hosts, [host], sync_ms=80),
    "power cut, one machine dead, a second restart": restart_twice,
    "power cut that spares one host and kills another": lambda fleet, host: cut(fleet, fleet.but(neighbour(fleet, host)), [host]),
    "power cut that spares one zone and kills a machine": lambda fleet, host: cut(fleet, fleet.but(*fleet.zone_of(neighbour(fleet, host))), [host]),
    "power cut, two machines dead": lambda fleet, host: cut(fleet, fleet.hosts, [host, next(it for it in fleet.zone_of(host) if it != host)]),
    "power cut, a zone dead": lambda fleet, host: cut(fleet, fleet.hosts, fleet.zone_of(host)),
    "a zone is dead, and a second reboots": lambda fleet, host: without_a_zone(fleet, host, fleet.zone_of(neighbour(fleet, host))),
}


def must_wait(fleet: Fleet, processes: dict[str, int], old_disks: int | None) -> bool:
    """Whether a majority could consist of absent coordinators and rebooted ones on old disks."""
    size = len(fleet.coordinators)
    absent = sum(name in fleet.frozen for name in fleet.coordinators)
    rebooted = sum(fleet.children[name].pid != processes[name] for name in fleet.coordinators)
    return absent + min(rebooted, (size - 1) // 2 if old_disks is None else old_disks) > size // 2


def story(failure: Failure, hosts: int, options: list[str], old_disks: int | None) -> tuple[bool, str]:
    with Fleet(hosts, *options) as fleet:
        shared = [host for host in map(fleet.host_of, fleet.coordinators) if any(name.startswith(("seats", "payments")) for name in fleet.on(host))]
        require(shared, "no host has both a coordinator and a shard's replica")
        host = shared[0]
        require(eventually(fleet.is_sound), "the new cluster is not sound")
        processes = {name: child.pid for name, child in fleet.children.items()}
        with Crowd(fleet) as crowd:
            time.sleep(2)
            failure(fleet, host)
            took = fleet.time_to_sell(WAIT_S)
            waits = must_wait(fleet, processes, old_disks)
            time.sleep(1)
            fleet.boot(*{fleet.host_of(name) for name in fleet.frozen})
            if fleet.time_to_sell(15) is None or not eventually(fleet.is_sound):
                return False, f"not sound with every machine back:\n{fleet.command('status').stdout}"
        faults = crowd.faults()
    is_timely = took is None if waits else took is not None and took <= PROMISED_S
    seen = f"no sale in {WAIT_S} s" if took is None else f"a sale after {took:.1f} s"
    return is_timely and not faults, "; ".join([seen + (", and it must wait" if waits else ""), *(faults or [f"{len(crowd.outcomes)} ids agree"])])


def check() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, default=12)
    parser.add_argument("--only", default="", help="the failures whose names contain this")
    parser.add_argument("options", nargs="*", help="for `init`")
    arguments = parser.parse_args()
    of_init = argparse.ArgumentParser()
    of_init.add_argument("--old-disks", type=int)
    old_disks = of_init.parse_known_args(arguments.options)[0].old_disks
    chosen = {name: failure for name, failure in FAILURES.items() if arguments.only in name}
    require(chosen, f"no failure's name contains `{arguments.only}`")
    cases = [(name, *story(failure, arguments.hosts, arguments.options, old_disks)) for name, failure in chosen.items()]
    return tally("failures that are not ridden out as promised", cases)


run(check, limit_s=900)
