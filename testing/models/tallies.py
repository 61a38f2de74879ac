"""A model of tallies (`crates/protocol/src/tally.rs`). Change it first.

A decision group is one log, which counts its outcomes and knows which leader gave each. Two shards
log the last of those. The group changes leader, and may go back to an empty log, and then to its
first disks again. A request may arrive late, or again, or never. One shard may put a false tally in
its log, once. No outcome that was told may be missing once every shard has answered, unless an
operator has accepted that. And no leader may halt unless its group has gone back, or was lied to.

    python3 testing/models/tallies.py
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore

LEADERS = 3
OUTCOMES = 3
LEAP = 100
BELIEVED = 1_000
MOST = 1_000_000
LIAR = 99


class Tally(NamedTuple):
    leader: int = 0
    outcomes: int = 0


class Log(NamedTuple):
    ids: frozenset[int] = frozenset()
    # The count at the last vouch, and the leader that gave each outcome since.
    start: int = 0
    authors: tuple[int, ...] = ()

    def last(self) -> Tally:
        return Tally(
            self.authors[-1] if self.authors else 0, min(self.start + len(self.authors), MOST)
        )


class Request(NamedTuple):
    shard: int
    tally: Tally
    # The shard may replace another leader's tally that counts no further.
    checked: int


class World(NamedTuple):
    log: Log = Log()
    other_disks: Log = Log()
    backup: Log = Log()
    leader: int = 1
    inherited: int = 0
    shards: tuple[Tally, ...] = (Tally(), Tally())
    checked: tuple[int, ...] = (0, 0)
    requests: frozenset[Request] = frozenset()
    unheard: frozenset[int] = frozenset()
    halted_by: int = 0
    is_vouched: bool = False
    decided: int = 0
    told: frozenset[int] = frozenset()
    has_gone_back: bool = False
    was_lied_to: bool = False


def check(way: str) -> str:
    def lacks(it: World, tally: Tally) -> bool:
        if tally.outcomes <= it.log.start:
            return False
        if tally.outcomes > it.log.last().outcomes:
            return True
        if way == "only-counts-compared":
            return False
        if way == "only-the-leaders-own-are-told-apart":
            return tally.outcomes > it.inherited and tally.leader != it.leader
        return it.log.authors[tally.outcomes - it.log.start - 1] != tally.leader

    def holding(it: World, shard: int, tally: Tally) -> World:
        shards = (*it.shards[:shard], tally, *it.shards[shard + 1 :])
        live = (late for late in it.requests if late.tally.outcomes > shards[late.shard].outcomes)
        return it._replace(shards=shards, requests=frozenset(live))

    def shard_steps(it: World, shard: int, held: Tally) -> Iterator[tuple[str, World]]:
        own = it.log.last()
        for _, tally, checked in filter(lambda request: request.shard == shard, it.requests):
            follows = held.leader == tally.leader or held.outcomes <= checked
            if tally.outcomes > held.outcomes and (follows or way == "any-higher-is-logged"):
                yield f"{shard} logs {tally}", holding(it, shard, tally)
        if not it.halted_by:
            bound = it.inherited if way == "inherited-counts-are-replaced" else it.checked[shard]
            request = Request(shard, own, max(bound, it.log.start))
            if own.outcomes > held.outcomes:
                yield f"ask {shard}", it._replace(requests=it.requests | {request})
            if held.outcomes >= own.outcomes and not lacks(it, held) or way == "told-at-once":
                yield "tell", it._replace(told=it.told | it.log.ids)
        if not lacks(it, held):
            known = (*it.checked[:shard], held.outcomes, *it.checked[shard + 1 :])
            yield f"{shard} answers", it._replace(unheard=it.unheard - {shard}, checked=known)
        elif it.is_vouched and held.outcomes > BELIEVED:
            yield f"{shard} is overruled", holding(it, shard, own)
        else:
            yield f"{shard} halts it", it._replace(halted_by=held.outcomes)

    def steps(it: World) -> Iterator[tuple[str, World]]:
        if not it.halted_by and it.decided < OUTCOMES:
            log = Log(it.log.ids | {it.decided}, it.log.start, (*it.log.authors, it.leader))
            yield "decide", it._replace(log=log, decided=it.decided + 1)
        for shard, held in enumerate(it.shards):
            yield from shard_steps(it, shard, held)
        if not it.was_lied_to and not it.decided and it.leader == 1:
            yield "0 lies", holding(it, 0, Tally(LIAR, MOST))._replace(was_lied_to=True)
        if it.halted_by and it.log.start == 0:
            believed = (
                it.halted_by if way == "any-count-is-believed" else min(it.halted_by, BELIEVED)
            )
            count = min(max(believed, it.log.last().outcomes) + LEAP, MOST)
            after = it._replace(log=Log(it.log.ids, count), inherited=count, halted_by=0)
            yield "vouch", after._replace(told=frozenset(), is_vouched=True, backup=after.log)
        if it.leader < LEADERS:
            new = it._replace(leader=it.leader + 1, unheard=frozenset({0, 1}), checked=(0, 0))
            new = new._replace(halted_by=0, is_vouched=False, inherited=it.log.last().outcomes)
            yield "elect", new
            may_return = not it.was_lied_to or way == "disks-from-before-a-lie-return"
            for disks in {it.backup, it.other_disks if may_return else it.backup}:
                old = new._replace(log=disks, other_disks=it.log, has_gone_back=True)
                yield "swap disks", old._replace(inherited=disks.last().outcomes)

    def is_broken(it: World) -> bool:
        if it.halted_by:
            return not it.has_gone_back and not it.was_lied_to
        return not it.unheard and not it.told <= it.log.ids

    return explore(World(), steps, is_broken)


MISTAKES = [
    "told-at-once",
    "only-counts-compared",
    "only-the-leaders-own-are-told-apart",
    "any-higher-is-logged",
    "inherited-counts-are-replaced",
    "any-count-is-believed",
    # A limit. A second vouch may then end below the first, whose disks would excuse its outcomes.
    "disks-from-before-a-lie-return",
]

if __name__ == "__main__":
    for design in ["as-built", *MISTAKES]:
        verdict = check(design)
        print(f"{design}: {verdict}")
        if verdict.startswith("holds") == (design in MISTAKES):
            sys.exit("That is not the expected verdict.")
