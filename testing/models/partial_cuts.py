"""Power cuts that spare some machines: when may a shard be refounded, and who must wait.

A majority of the coordinators confirm a sale. Some of a shard's replicas log it, and the feed drops
it once two have sealed it. Then each machine runs on, reboots or dies. A rebooted disk loses its
last write, and a minority of each group's disks may be old or empty. Afterwards the coordinators
may restart again.

Two things must hold. A shard that serves has the sale, or gets it from the feed. And whatever heals
when every machine that is left has rebooted, also heals if some have run on, or restart again.

    python3 testing/models/partial_cuts.py
"""

import sys
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

WIDE = 6
BUGS = (
    "a-spared-member-silences-the-group",
    "a-restart-silences-the-group",
    "founder-is-not-checked",
    "unsealed-frames-count",
    "group-does-without-two",
    "only-log-need-not-be-checked",
)


class Group(NamedTuple):
    """How many coordinators have met each fate, and what those that are left know."""

    size: int
    dead: int
    running: int
    has_the_sale: bool
    has_restarted: bool


class Replica(NamedTuple):
    # "nothing", "unsealed" or "sealed".
    logged: str
    # "runs on", "reboots", "old", "empty" or "dies".
    fate: str

    def has_the_sale(self) -> bool:
        return (self.fate, self.logged) in {
            ("runs on", "unsealed"),
            ("runs on", "sealed"),
            ("reboots", "sealed"),
        }


def groups(size: int, bad_disks: int) -> Iterator[Group]:
    """The sale is on a bare majority, to which the dead and the bad disks all belong."""
    holders = size // 2 + 1
    for dead, running, has_restarted in product(range(size), range(size + 1), (False, True)):
        if dead + running <= size:
            for bad in range(min(bad_disks, size - dead - running) + 1):
                yield Group(size, dead, running, dead + bad < holders, has_restarted)


def shards(bad_disks: int) -> Iterator[tuple[Replica, ...]]:
    fates = ("runs on", "reboots", "old", "empty", "dies")
    kinds = [Replica(*it) for it in product(("nothing", "unsealed", "sealed"), fates)]
    for shard in product(kinds, repeat=3):
        if sum(it.fate in ("old", "empty") for it in shard) <= bad_disks:
            yield shard


def serves(group: Group, bug: str) -> bool:
    """The rule for rejoining, which `old-disks.rs` models."""
    spared = (group.size % 2 == 0) + (bug == "group-does-without-two")
    is_verified = 2 * group.running >= group.size and 2 * group.dead < group.size
    return is_verified or group.dead <= spared


def speaks(group: Group, bug: str) -> bool:
    """For suspect disks, as one that has known a leader or else as a wide group."""
    if 2 * (group.size - group.dead - group.running) <= group.size and not group.has_restarted:
        return True
    is_silenced = (bug == "a-spared-member-silences-the-group" and group.running > 0) or (
        bug == "a-restart-silences-the-group" and group.has_restarted
    )
    return group.size >= WIDE and not is_silenced


def refound(group: Group, shard: tuple[Replica, ...], is_dropped: bool, bug: str) -> str:
    """Returns "waits", "heals" or "loses"."""
    if not serves(group, bug):
        return "waits"
    if not group.has_the_sale:
        return "loses"
    present = [it for it in shard if it.fate != "dies"]
    whole = [it for it in present if it.fate != "empty"]
    has_met_every_quorum = len(present) == 3 or len(whole) == 2
    is_only_log = len(present) == 3 and [it.fate for it in whole] == ["runs on"]
    if not (whole and has_met_every_quorum and speaks(group, bug) or is_only_log):
        return "waits"
    if any(it.has_the_sale() for it in whole) or not is_dropped:
        return "heals"
    is_unchecked = bug == "founder-is-not-checked" or (
        bug == "only-log-need-not-be-checked" and is_only_log
    )
    return "loses" if is_unchecked else "waits"


def judge(size: int, bug: str) -> str:
    cases, all_groups = 0, set(groups(size, (size - 1) // 2))
    # A shard outlasts more than a minority of bad disks, since the feed stands behind it.
    for shard in shards(2):
        counted = ("sealed", "unsealed") if bug == "unsealed-frames-count" else ("sealed",)
        is_replicated = sum(it.logged in counted for it in shard) >= 2
        rebooted = tuple(
            it._replace(fate="reboots") if it.fate == "runs on" else it for it in shard
        )
        is_one_death = sorted(it.fate for it in rebooted) == ["dies", "reboots", "reboots"]
        for group, is_dropped in product(all_groups, {False, is_replicated}):
            cases += 1
            end = refound(group, shard, is_dropped, bug)
            if end == "loses":
                return f"BROKEN: the sale is lost with {group} and {shard}"
            whole_cut = group._replace(running=0, has_restarted=False)
            if end == "waits" and refound(whole_cut, rebooted, is_dropped, bug) == "heals":
                return f"BROKEN: a smaller cut waits with {group} and {shard}"
            if end == "waits" and is_one_death and size in (6, 12) and group.dead <= 1:
                return f"BROKEN: one dead machine stops {group} and {shard}"
    return f"holds in {cases:,} cases"


if __name__ == "__main__":
    runs = [(size, "design") for size in range(3, 13)] + [(12, bug) for bug in BUGS]
    for size, bug in runs:
        verdict = judge(size, bug)
        print(f"{size} coordinators, {bug}: {verdict}")
        if verdict.startswith("holds") != (bug == "design"):
            sys.exit("That is not the expected verdict.")
