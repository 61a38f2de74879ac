"""Members with two living holders, on two sides of a partition: only one side may have a majority.

See journal/bugs/two-majorities.md. old-disks.rs has the rounds by which a replica rejoins, in small
groups. Here a rejoining is one step, and members that are alike are only counted, so every size and
limit is explored in full.

Nothing crosses the partition but disks that have forgotten all that happened since it began. Any
other would only spread the news. A good disk that reboots is left out too: its answer is worth no
more than it was before.
"""

from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

from explore import explore
from limits import SIZES, majority, minority, needed

NONE, SOUND, OLD, EMPTY, NEWCOMER = "none", "sound", "old", "empty", "newcomer"
MOST_MOVES = 2


class Member(NamedTuple):
    """Its machine on each side. One that runs on is an old disk, unless the member has moved."""

    machines: tuple[str, str]
    has_moved: bool = False

    def having(self, side: int, machine: str) -> "Member":
        front, behind = self.machines
        return self._replace(machines=(front, machine) if side else (machine, behind))

    def is_old(self) -> bool:
        return OLD in self.machines or NONE not in self.machines and not self.has_moved

    def is_bad(self) -> bool:
        return self.is_old() or EMPTY in self.machines


class Group(NamedTuple):
    members: tuple[Member, ...]
    has_served: tuple[bool, ...] = (False, False)

    def on(self, side: int, *machines: str) -> int:
        return sum(it.machines[side] in machines for it in self.members)

    def changing(self, before: Member, after: Member) -> "Group":
        members = list(self.members)
        members[members.index(before)] = after
        return Group(tuple(sorted(members)), self.has_served).serving()

    def serving(self) -> "Group":
        enough = majority(len(self.members))
        served = (had or self.on(side, SOUND) >= enough for side, had in enumerate(self.has_served))
        return self._replace(has_served=tuple(served))


class Case(NamedTuple):
    size: int
    limit: int | None
    # The former rule, for these machines.
    join_on_half: tuple[str, ...] = ()
    # A successor has joined by that rule already.
    begins_upgraded: bool = False

    def may_join(self, group: Group, side: int, asker: str) -> bool:
        """THE RULE."""
        size, spare = self.size, self.size - majority(self.size)
        sound, intact = group.on(side, SOUND), group.on(side, SOUND, OLD)
        if sound >= majority(size) or sound > spare and asker in self.join_on_half:
            return True
        is_outnumbered = self.limit is not None and intact >= needed(size, self.limit)
        has_heard_enough = group.on(side, SOUND, OLD, EMPTY) >= size - 1 + size % 2
        are_few_bad = group.on(side, EMPTY) <= spare < intact
        return asker != NEWCOMER and (
            is_outnumbered or has_heard_enough and (are_few_bad or sound > spare)
        )

    def faults(self, group: Group, member: Member, side: int) -> Iterator[tuple[str, Member]]:
        where = ["in front", "behind"][side]
        is_across = member.machines[side] == NONE and SOUND in member.machines
        for disk in [OLD, EMPTY]:
            if NONE in member.machines:
                yield f"an {disk} disk turns up {where}", Member((NONE, NONE)).having(side, disk)
            if is_across:
                yield f"a machine is rebuilt {where}, {disk}", member.having(side, disk)
        # A newcomer answers nobody before it has joined, so it is of no account until then.
        if is_across and self.may_join(group, side, NEWCOMER):
            yield f"a newcomer joins {where}", Member((SOUND, SOUND), has_moved=True)

    def is_promised(self, group: Group) -> bool:
        members = group.members
        return (
            sum(it.is_bad() for it in members) <= minority(self.size)
            and (self.limit is None or sum(it.is_old() for it in members) <= self.limit)
            and sum(it.has_moved for it in members) <= MOST_MOVES
        )

    def steps(self, group: Group) -> Iterator[tuple[str, Group]]:
        if not group.members:
            yield from self.partitions()
        for member, side in product(sorted(set(group.members)), [0, 1]):
            machine = member.machines[side]
            if machine not in (NONE, SOUND) and self.may_join(group, side, machine):
                yield f"the {machine} one joins", group.changing(member, member.having(side, SOUND))
            for what, harmed in self.faults(group, member, side):
                if self.is_promised(after := group.changing(member, harmed)):
                    yield what, after

    def partitions(self) -> Iterator[tuple[str, Group]]:
        twins = [Member((SOUND, SOUND))] * self.begins_upgraded
        half = self.size // 2
        for front in [half] if twins else range(half, self.size):
            behind = self.size - front - len(twins)
            members = [Member((SOUND, NONE))] * front + [Member((NONE, SOUND))] * behind + twins
            yield f"{behind} are cut off", Group(tuple(sorted(members))).serving()

    def verdict(self) -> str:
        return explore(Group(()), self.steps, lambda it: all(it.has_served))


def report(name: str, cases: list[Case], must_hold: bool) -> None:
    broken = [(case, said) for case in cases if "BROKEN" in (said := case.verdict())]
    print(f"{name}: {len(cases) - len(broken)} of {len(cases)} cases hold.", *broken[:1])
    assert len(broken) == (0 if must_hold else len(cases))


if __name__ == "__main__":
    every = [Case(size, limit) for size in SIZES for limit in [None, *range(minority(size))]]
    even = [it for it in every if it.size % 2 == 0]
    usual = [it for it in even if it.limit is None]
    for name, askers in [
        ("formerly, anybody joins on half", (OLD, EMPTY, NEWCOMER)),
        ("wrong, only a rebooted one does", (OLD,)),
        ("wrong, only an empty one does", (EMPTY,)),
        ("wrong, only a newcomer does", (NEWCOMER,)),
    ]:
        report(name, [it._replace(join_on_half=askers) for it in usual], False)
    upgraded = [it._replace(begins_upgraded=True) for it in even if it.limit != 0]
    report("built, after a successor has joined on half", upgraded, True)
    report("built", every, True)
