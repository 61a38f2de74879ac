"""A shard loses two replicas at once, and a spare takes the place of one.

The rules are in crates/replica/src/guard/survivor.rs. A is the survivor, B is moved, C is not, and
D is the newcomer. A log is its length. Only A's disk is ever lost, and B and C may always return.
So some member must always have, or be able to inherit, all that the feeds have dropped.
"""

from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

from explore import explore

LONGEST = 3


class Rules(NamedTuple):
    copies_first: bool = True
    inherits_after_its_copy: bool = True
    founder_proves_its_table: bool = True
    # Of the two, it moves one that is not the further. No planner can know which that is.
    moves_the_laggard: bool = False


class Shard(NamedTuple):
    a: int
    applied: int
    b: int
    c: int
    dropped: int
    is_moved: bool = False
    # D's table, and its log if that leads on from a table.
    d: int | None = None
    is_fenced: bool = False
    has_joined: bool = False
    is_founded: bool = False
    has_lost_a: bool = False


def steps(s: Shard, rules: Rules) -> Iterator[tuple[str, Shard]]:
    if not s.is_fenced and max(s.b, s.c) < LONGEST:
        both = max(s.b, s.c)
        yield "B and C replicate an entry", s._replace(b=both + 1, c=both + 1)
    if not s.is_fenced and s.b == s.c:
        yield "they report it", s._replace(dropped=max(s.dropped, s.b))
    if not s.is_fenced:
        yield "B reports what it shares with A", s._replace(dropped=max(s.dropped, min(s.a, s.b)))
    if s.is_founded and s.c > s.a:
        yield "C returns, and gives up its files", s._replace(c=0)
    if s.has_lost_a:
        return
    yield "A loses its disk", s._replace(has_lost_a=True)
    if not s.is_moved and s.applied >= s.dropped and (s.b <= s.c or not rules.moves_the_laggard):
        yield "B is moved", s._replace(is_moved=True)
    if s.is_moved and s.d is None and (rules.copies_first or s.is_founded):
        yield "D copies the table", s._replace(d=s.a if s.is_founded else s.applied)
    proved = s.applied if rules.founder_proves_its_table else s.a
    if s.is_moved and proved >= s.dropped and (s.d is not None or not rules.copies_first):
        yield "A fences an era", s._replace(is_fenced=True)
    if s.is_fenced:
        yield "D accepts", s._replace(has_joined=True)
    if s.has_joined:
        yield "A founds", s._replace(is_founded=True)
    if s.is_founded and s.d is not None:
        yield "D catches up, and A reports", s._replace(d=s.a, dropped=s.a)


def has_lost_a_commit(s: Shard, rules: Rules) -> bool:
    has_b = not s.has_joined and (s.d is None or rules.inherits_after_its_copy)
    logs = [s.c, *([s.b] if has_b else []), *([] if s.d is None else [s.d])]
    return s.has_lost_a and max(logs) < s.dropped


def verdict(rules: Rules) -> str:
    """From every state in which the feeds have dropped only what two logs have."""
    count = 0
    for a, applied, b, c, dropped in product(range(LONGEST + 1), repeat=5):
        if applied <= a and max(applied, dropped) <= sorted([a, b, c])[1]:
            first = Shard(a, applied, b, c, dropped)
            said = explore(first, lambda s: steps(s, rules), lambda s: has_lost_a_commit(s, rules))
            if "BROKEN" in said:
                return f"from {first[:5]}, {said}"
            count += 1
    return f"holds from each of {count} states"


if __name__ == "__main__":
    for name, rules in [
        ("built", Rules()),
        ("formerly, it joins at once", Rules(copies_first=False)),
        ("wrong, the same with the laggard", Rules(copies_first=False, moves_the_laggard=True)),
        ("wrong, a copy ends the bequest", Rules(inherits_after_its_copy=False)),
        ("wrong, the founder's log is enough", Rules(founder_proves_its_table=False)),
    ]:
        print(f"{name}: {verdict(rules)}")
