"""A limit on old disks: how it is raised, and what it means for parcels.

See journal/a-limit-on-old-disks.md. old-disks.rs has the rounds by which a replica rejoins.
Here a round is one step, and members that are alike are only counted.
"""

from collections.abc import Callable, Iterator
from itertools import product
from typing import NamedTuple

from explore import explore

SIZES = [3, *range(5, 13)]


def majority(size: int) -> int:
    return size // 2 + 1


def minority(size: int) -> int:
    return (size - 1) // 2


def needed(size: int, limit: int) -> int:
    return max(minority(size) + 1 + limit, majority(size))


class Group(NamedTuple):
    """The limit has been raised. Members are counted by disk, and by the number stored there."""

    good_new: int
    good_stale: int
    old_new: int = 0
    old_stale: int = 0
    empty_new: int = 0
    empty_stale: int = 0

    def move(self, source: str, target: str) -> "Group":
        return self._replace(
            **{source: getattr(self, source) - 1, target: getattr(self, target) + 1}
        )


def raising(size: int, before: int, after: int, unconfirmed: int = 0, ignores: bool = True) -> str:
    """Broken if enough members for the earlier number go by it, and may all lack some commit."""

    def steps(group: Group) -> Iterator[tuple[str, Group]]:
        old, empty = group.old_new + group.old_stale, group.empty_new + group.empty_stale
        for source, number in product(["good_new", "good_stale"], ["new", "stale"]):
            if getattr(group, source) and old + empty < minority(size):
                yield "a disk is emptied", group.move(source, f"empty_{number}")
                if old < after:
                    yield "a disk is put back", group.move(source, f"old_{number}")
        for disk in ["good", "old", "empty"]:
            if getattr(group, f"{disk}_stale"):
                yield "a layout arrives", group.move(f"{disk}_stale", f"{disk}_new")
        for disk in ["old", "empty"]:
            if getattr(group, f"{disk}_new"):
                yield "a disk catches up", group.move(f"{disk}_new", "good_new")
            # Any round needs more answers than the group can spare.
            peers = (
                group.good_stale + group.old_stale + group.empty_stale - 1 if ignores else size - 1
            )
            if getattr(group, f"{disk}_stale") and peers > size - majority(size):
                yield (
                    "a disk catches up without the layout",
                    group.move(f"{disk}_stale", "good_stale"),
                )

    def is_broken(group: Group) -> bool:
        unaware = min(group.good_stale, size - majority(size))
        return unaware + group.old_stale >= needed(size, before)

    return explore(Group(size - unconfirmed, unconfirmed), steps, is_broken)


def parcel(limit: int, denials: int) -> str:
    """Any four of twelve pieces give a parcel back, and it is named once ten have theirs."""
    if 12 - 10 + limit >= denials:
        return "BROKEN: a named parcel is given up"
    back = needed(12, limit)
    if any(pieces < 4 and back - pieces < denials for pieces in range(1, back + 1)):
        return "BROKEN: the leader waits"
    return "holds"


def report(
    name: str, verdict: Callable[..., str], cases: list[tuple[int, ...]], must_hold: bool
) -> None:
    broken = [(case, said) for case in cases if "BROKEN" in (said := verdict(*case))]
    print(f"{name}: {len(cases) - len(broken)} of {len(cases)} cases hold.", *broken[-1:])
    assert must_hold != bool(broken)


if __name__ == "__main__":
    limits: list[tuple[int, ...]] = [
        (size, limit) for size in SIZES for limit in range(minority(size))
    ]
    rises: list[tuple[int, ...]] = [
        (size, low, high) for size, low in limits for high in range(low + 1, minority(size) + 1)
    ]
    report("built, every coordinator confirms", raising, rises, True)
    report(
        "wrong, a majority confirms",
        lambda size, *it: raising(size, it[0], it[1], minority(size)),
        rises,
        False,
    )
    report(
        "wrong, any answer is heard",
        lambda size, *it: raising(size, it[0], it[1], ignores=False),
        rises,
        False,
    )
    of_twelve: list[tuple[int, ...]] = [(limit,) for limit in range(5)]
    report(
        "built, three denials more than the limit",
        lambda old: parcel(old, 3 + old),
        of_twelve,
        True,
    )
    report("wrong, two more", lambda old: parcel(old, 2 + old), of_twelve, False)
    report("formerly, eight", lambda old: parcel(old, 8), of_twelve, False)
