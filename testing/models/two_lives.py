"""An even group elects a leader after the last one had two lives (`guard/dispute.rs`).

That leader was resumed from a snapshot. Each follower has entries of life "a", of life "b" or of
neither. With the leader, up to a minority of the disks are bad: such a follower has acknowledged
one life's entries, come back on an old or empty disk, and rejoined through either life. Or it has
only lost its last write, which it had named to its peers and not acknowledged. The former leader
has acknowledged both lives, and holds either, or neither.

A candidate that pleads must have each life that a majority has acknowledged. And if no follower has
rejoined, some candidate must be able to plead.

    python3 testing/models/two_lives.py
"""

import sys
from collections.abc import Iterator
from itertools import combinations_with_replacement
from typing import NamedTuple

BUGS = (
    "author-is-a-witness",
    "rejoiner-is-a-witness",
    "any-voter-is-a-witness",
    "unsynced-word-counts",
    "one-short-of-half",
    "only-holders-are-witnesses",
)


class Member(NamedTuple):
    holds: str
    # On a disk that it no longer has.
    forgot: str = ""
    # Before a crash that took its last write.
    named: str = ""
    is_author: bool = False


def groups(size: int) -> Iterator[tuple[Member, ...]]:
    lives = ("a", "b", "")
    honest = [Member(it) for it in lives] + [Member("a", named="b"), Member("b", named="a")]
    bad = [Member(holds, forgot) for holds in lives for forgot in "ab"]
    for count in range((size - 1) // 2):
        for rejoiners in combinations_with_replacement(bad, count):
            for rest in combinations_with_replacement(honest, size - 1 - count):
                for holds in lives:
                    yield (*rejoiners, *rest, Member(holds, "ab", is_author=True))


def may_plead(life: str, group: tuple[Member, ...], bug: str) -> bool:
    def supports(it: Member) -> bool:
        excuse = "author-is-a-witness" if it.is_author else "rejoiner-is-a-witness"
        if it.forgot and bug != excuse:
            return False
        if not it.holds:
            return bug != "only-holders-are-witnesses"
        is_believed = bug == "unsynced-word-counts" and it.named == life
        return it.holds == life or is_believed or bug == "any-voter-is-a-witness"

    needed = len(group) // 2 - (bug == "one-short-of-half")
    return any(it.holds == life for it in group) and sum(map(supports, group)) >= needed


def judge(size: int, bug: str) -> str:
    cases = 0
    for group in groups(size):
        cases += 1
        told = {it for it in "ab" if sum(it in m.holds + m.forgot for m in group) > size // 2}
        pleaders = [life for life in ("a", "b", "") if may_plead(life, group, bug)]
        story = " ".join(f"{it.holds or '-'}{it.forgot and f'({it.forgot})'}" for it in group)
        if any(told - {life} for life in pleaders):
            return f"BROKEN: an outcome is forgotten with {story}"
        if not pleaders and not any(it.forgot for it in group[:-1]):
            return f"BROKEN: nobody leads with {story}"
    return f"holds in {cases:,} cases"


if __name__ == "__main__":
    runs = [(size, "design") for size in (4, 6, 8, 10, 12)] + [(6, bug) for bug in BUGS]
    for size, bug in runs:
        verdict = judge(size, bug)
        print(f"{size} members, {bug}: {verdict}")
        if verdict.startswith("holds") != (bug == "design"):
            sys.exit("That is not the expected verdict.")
