"""A model of a new leader's roll call (`decision/clearance/roll_call.rs`). Change it first.

A bare majority logs a sale, and it is told once one of two shards has logged a tally. One follower
may be resumed from a snapshot without the sale, and nothing shows that. Any majority in which
nobody has the sale may elect a leader that lacks it, which asks the shards. One shard may be away.
That leader must never serve once the sale is told, nor halt unless the sale was replicated.
An even group must get by without the wait.

    python3 testing/models/successors.py
"""

import sys
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

from explore import explore

SHARDS = frozenset({0, 1})


class World(NamedTuple):
    holders: frozenset[int] = frozenset({0})
    is_replicated: bool = False
    tallied: frozenset[int] = frozenset()
    is_told: bool = False
    was_resumed: bool = False
    away: int | None = None
    # The shards that a successor without the sale has yet to hear from.
    unheard: frozenset[int] | None = None
    has_halted: bool = False
    serves: bool = False


def check(size: int, way: str) -> str:
    majority = size // 2 + 1
    waits = size % 2 == 1 and way != "serves-at-once"

    def first_term(it: World) -> Iterator[tuple[str, World]]:
        for member in range(size):
            yield f"{member} logs", it._replace(holders=it.holders | {member})
        if len(it.holders) >= majority:
            yield "replicated", it._replace(is_replicated=True)
        for shard in SHARDS if it.is_replicated else ():
            yield f"shard {shard} tallies", it._replace(tallied=it.tallied | {shard})
        if it.tallied or it.is_replicated and way == "no-shard-can-log":
            yield "tell", it._replace(is_told=True)
        for member in () if it.was_resumed else it.holders - {0}:
            yield (
                f"{member} is resumed",
                it._replace(holders=it.holders - {member}, was_resumed=True),
            )
        for voters in combinations(set(range(size)) - it.holders, majority):
            for away in (None, *SHARDS):
                if away not in it.tallied or way == "the-tally-is-away":
                    yield f"{voters} elect", it._replace(unheard=SHARDS, away=away)

    def steps(it: World) -> Iterator[tuple[str, World]]:
        if it.unheard is None:
            yield from first_term(it)
            return
        present = it.unheard - {it.away}
        for shard in present:
            after = it._replace(unheard=it.unheard - {shard})
            yield (
                f"shard {shard} answers",
                after._replace(has_halted=it.has_halted or shard in it.tallied),
            )
        # A shard that is present answers within the second.
        is_enough = it.unheard != SHARDS if way == "one-answer-is-enough" else not present
        if not it.has_halted and (is_enough or not waits):
            yield "serve", it._replace(serves=True)

    def is_broken(it: World) -> bool:
        return it.serves and it.is_told or it.has_halted and not it.is_replicated

    return explore(World(), steps, is_broken)


# The last two are limits. To wait longer for a store would break the five seconds.
MISTAKES = ["serves-at-once", "one-answer-is-enough", "the-tally-is-away", "no-shard-can-log"]

if __name__ == "__main__":
    for members in (3, 4, 5, 6):
        for design in ["as-built", *MISTAKES]:
            verdict = check(members, design)
            print(f"{members} members, {design}: {verdict}")
            if verdict.startswith("holds") == (design in MISTAKES and members % 2 == 1):
                sys.exit("That is not the expected verdict.")
