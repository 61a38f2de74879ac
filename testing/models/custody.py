"""One entry that a reader wants, while members skip, copy tables, restart and lose their disks.

It models crates/replica/src/lending/custody.rs and crates/replica/src/replica/hollow.rs. A majority
has logged the entry. Some disk must still have it in a file, or be able to apply it, however a
minority of disks is lost. A lost disk counts until it has filed the entry again.

Only a member whose table is just before the entry can apply it, since a trail also says what each
record did there. One further entry stands for all that follow.

Run it with `python3 testing/models/custody.py`. It fails unless just the sound design holds.
Arguments are further sizes of group to try.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore

LAST = 2  # The entry's index is 1.


class Member(NamedTuple):
    base: int = 0  # Its log has what follows this...
    end: int = 0  # ...up to here.
    applied: int = 0
    checkpoint: int = 0
    trail: str = "none"  # Or "memory", or "file".
    has_announced: bool = False  # A checkpoint with the entry. The others never forget that.
    is_lost: bool = False


class Group(NamedTuple):
    members: tuple[Member, ...]  # Sorted, since they are all alike.
    secured: int = 0


def is_indebted(member: Member, group: Group, design: str) -> bool:
    if member.applied == 0 or member.trail != "none" or design == "no-debts":
        return False
    if design == "secured-is-enough":
        return group.secured == 0
    is_filed = 2 * sum(it.has_announced for it in group.members) > len(group.members)
    return not is_filed


def own_steps(me: Member, group: Group, design: str) -> Iterator[tuple[str, Member]]:
    members = group.members
    if me.end < LAST and any(it.base <= me.end < it.end for it in members):
        yield "log", me._replace(end=me.end + 1)
    if me.end == 1 and all(it.end < LAST for it in members):
        yield "propose", me._replace(end=LAST)
    if me.base <= me.applied < me.end:
        trail = "memory" if me.applied == 0 and me.trail == "none" else me.trail
        yield "apply", me._replace(applied=me.applied + 1, trail=trail)
    if me.applied > me.checkpoint:
        is_saved = me.trail == "memory" and design != "slow-disk-gives-up"
        trail = "file" if is_saved or me.trail == "file" else "none"
        yield "checkpoint", me._replace(checkpoint=me.applied, trail=trail)
        yield (
            "restart",
            me._replace(applied=me.checkpoint, trail="file" if me.trail == "file" else "none"),
        )
    if me.checkpoint and (design == "debtor-announces" or not is_indebted(me, group, design)):
        yield "announce", me._replace(has_announced=True)
    if me.base < min(me.checkpoint, group.secured):
        yield "cut the log", me._replace(base=me.base + 1)
    if me.end < group.secured:
        yield "skip", me._replace(base=group.secured, end=group.secured)
    if me.applied < me.base < group.secured <= me.end:
        yield "cut a hollow log", me._replace(base=group.secured)
    for index in {it.checkpoint for it in members}:
        if me.applied < me.base <= index <= me.end:
            trail = "file" if me.trail == "file" else "none"
            yield f"copy {index}", me._replace(applied=index, checkpoint=index, trail=trail)
    if me.checkpoint and me.trail == "none" and any(it.trail != "none" for it in members):
        yield "fetch", me._replace(trail="file")
    if me.is_lost and me.checkpoint and (me.trail == "file" or design == "sound-is-repaired"):
        yield "count as repaired", me._replace(is_lost=False)
    if 2 * (sum(it.is_lost for it in members) + 1) < len(members):
        yield "lose the disk", Member(has_announced=me.has_announced, is_lost=True)


def model(size: int, design: str) -> str:
    def steps(group: Group) -> Iterator[tuple[str, Group]]:
        members = group.members
        for me in sorted(set(members)):
            at = members.index(me)
            for name, after in own_steps(me, group, design):
                others = members[:at] + members[at + 1 :]
                yield name, group._replace(members=tuple(sorted((*others, after))))
        whole = [it for it in members if it.checkpoint >= it.base]
        claims = [it.applied for it in whole if not is_indebted(it, group, design)]
        if 2 * sum(it > group.secured for it in claims) > size:
            yield "secure", group._replace(secured=group.secured + 1)

    def is_broken(group: Group) -> bool:
        members = group.members
        is_logged = any(it.base == 0 < it.end for it in members)
        can_apply = any(it.base == it.applied == 0 and not it.is_lost for it in members)
        is_kept = any(it.trail != "none" or it.applied == it.base == 0 < it.end for it in members)
        return not (is_kept or (is_logged and can_apply))

    majority = size // 2 + 1
    start = (Member(),) * (size - majority) + (Member(end=1),) * majority
    return explore(Group(start), steps, is_broken)


UNSOUND = [
    "no-debts",
    "secured-is-enough",
    "debtor-announces",
    "slow-disk-gives-up",
    "sound-is-repaired",
]

if __name__ == "__main__":
    sound = [("as-built", size) for size in [3, *map(int, sys.argv[1:])]]
    for design, size in sound + [(design, 3) for design in UNSOUND]:
        verdict = model(size, design)
        print(f"{design}, {size} members: {verdict}")
        if verdict.startswith("holds") != (design == "as-built"):
            sys.exit("That is not the expected verdict.")
