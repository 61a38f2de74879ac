"""A model of tallies (`crates/protocol/src/tally.rs`). Change it first.

A decision group is one log, which counts its outcomes, and two shards log that count. The group
changes leader, and may go back to an empty log. A request may arrive late, or again, or never.
No outcome that was told may be missing while the group serves, unless an operator has accepted
that. And no leader may halt unless its group has gone back.

    python3 testing/models/tallies.py
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore

LEADERS = 3
OUTCOMES = 3
LEAP = 100


class Tally(NamedTuple):
    leader: int = 0
    outcomes: int = 0


class Log(NamedTuple):
    ids: frozenset[int] = frozenset()
    outcomes: int = 0


class World(NamedTuple):
    log: Log = Log()
    other_disks: Log = Log()
    leader: int = 1
    inherited: int = 0
    shards: tuple[Tally, ...] = (Tally(), Tally())
    requests: frozenset[tuple[Tally, int]] = frozenset()
    unheard: frozenset[int] = frozenset()
    waits: bool = False
    halted_by: int = 0
    decided: int = 0
    told: frozenset[int] = frozenset()
    has_gone_back: bool = False


def check(way: str) -> str:
    def is_ahead(it: World, tally: Tally) -> bool:
        is_own = tally.leader == it.leader and way != "own-tally-is-a-strangers"
        return tally.outcomes > (
            it.log.outcomes if is_own or way == "only-counts-compared" else it.inherited
        )

    def steps(it: World) -> Iterator[tuple[str, World]]:
        serves = not it.halted_by and not (it.waits and it.unheard)
        if serves and it.decided < OUTCOMES:
            log = Log(it.log.ids | {it.decided}, it.log.outcomes + 1)
            requests = it.requests | {(Tally(it.leader, log.outcomes), it.inherited)}
            yield "decide", it._replace(log=log, decided=it.decided + 1, requests=requests)
        for shard, held in enumerate(it.shards):
            for tally, inherited in it.requests:
                follows = held.leader == tally.leader or held.outcomes <= inherited
                if tally.outcomes > held.outcomes and (follows or way == "any-higher-is-logged"):
                    shards = (*it.shards[:shard], tally, *it.shards[shard + 1 :])
                    yield f"{shard} logs {tally}", it._replace(shards=shards)
            covers = held.outcomes >= it.log.outcomes and not is_ahead(it, held)
            if serves and (covers or way == "told-at-once"):
                yield "tell", it._replace(told=it.told | it.log.ids)
            if is_ahead(it, held):
                yield f"{shard} halts it", it._replace(halted_by=held.outcomes)
            else:
                yield f"{shard} answers", it._replace(unheard=it.unheard - {shard})
        if it.halted_by:
            count = it.halted_by + LEAP
            after = it._replace(log=Log(it.log.ids, count), inherited=count, halted_by=0)
            yield "vouch", after._replace(told=frozenset())
        if it.leader < LEADERS:
            new = it._replace(leader=it.leader + 1, unheard=frozenset({0, 1}), halted_by=0)
            yield "elect", new._replace(inherited=it.log.outcomes)
            old = new._replace(log=it.other_disks, other_disks=it.log, has_gone_back=True)
            may_serve_early = old.leader == LEADERS or way == "early-service-and-then-an-election"
            is_unvouched_return = it.other_disks.ids and it.log.outcomes < LEAP
            if is_unvouched_return and way != "both-sets-of-disks-serve-without-a-vouch":
                return
            for waits in {True, not may_serve_early}:
                yield "swap disks", old._replace(inherited=old.log.outcomes, waits=waits)

    def is_broken(it: World) -> bool:
        if it.halted_by:
            return not it.has_gone_back
        return not it.unheard and not it.told <= it.log.ids

    return explore(World(), steps, is_broken)


MISTAKES = [
    "told-at-once",
    "only-counts-compared",
    "any-higher-is-logged",
    "own-tally-is-a-strangers",
    # Two limits. The first disks have untold outcomes, so the counts can be equal when they return.
    "both-sets-of-disks-serve-without-a-vouch",
    # And a group that has not rebooted waits for a shard only a second.
    "early-service-and-then-an-election",
]

if __name__ == "__main__":
    for design in ["as-built", *MISTAKES]:
        verdict = check(design)
        print(f"{design}: {verdict}")
        if verdict.startswith("holds") == (design in MISTAKES):
            sys.exit("That is not the expected verdict.")
