"""Timestamps that go from an even catalog's leader to its followers, who endorse them to the asker.

It models crates/protocol/src/endorsement.rs. The leader may be resumed once from a snapshot, and
nothing tells it so. What its first life sent may still come afterwards, in the order in which it
was sent. A follower that has heard the first life since the snapshot has a receipt, and hears
nothing of the second. Each life may log one entry, such as a closing, under a timestamp of its own.

No two ranges that count may be equal, and one that was asked for after another counted must be
higher. One that counts, and is not below a replicated entry, must be from a leader that had it.

Run it with `python3 testing/models/endorsements.py`. It fails unless just the sound designs hold.
"""

import sys
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

from explore import explore


class Entry(NamedTuple):
    life: int
    at: int
    is_after_the_snapshot: bool


class Range(NamedTuple):
    stamp: int
    life: int
    is_after_the_snapshot: bool
    log: tuple[Entry, ...]
    must_exceed: int
    # It goes by a round of confirmation that names no range, as before cluster version 18.
    is_withheld: bool
    counts: bool = False


class Follower(NamedTuple):
    highest: int = 0
    has_receipt: bool = False
    log: tuple[Entry, ...] = ()
    endorsed: tuple[int, ...] = ()


class Leader(NamedTuple):
    issued: int = 0
    log: tuple[Entry, ...] = ()
    # In an upgrade it goes from "withholding" through "ending".
    way: str = "endorsing"


class World(NamedTuple):
    followers: tuple[Follower, ...]
    leader: Leader = Leader()
    snapshot: Leader | None = None
    life: int = 1
    ranges: tuple[Range, ...] = ()
    replicated: Entry | None = None


def check(size: int, most_ranges: int, bug: str) -> str:
    needed = size // 2 - (bug == "one-follower-fewer")

    def hears(follower: Follower, sent: Range | Entry) -> Follower | None:
        if sent.life == 2 and follower.has_receipt:
            return None
        is_proof = sent.life == 1 and sent.is_after_the_snapshot
        return follower._replace(has_receipt=follower.has_receipt or is_proof)

    def endorses(follower: Follower, sent: Range) -> Follower | None:
        if sent.is_withheld:
            return hears(follower, sent)
        if sent.stamp <= follower.highest and bug != "any-order":
            return None
        if len(follower.log) > len(sent.log) and bug != "any-log":
            return None
        after = follower._replace(highest=max(follower.highest, sent.stamp))
        if bug == "by-a-detour":
            return after
        if follower.log and sent.log and follower.log != sent.log and bug != "any-entry":
            return None
        return hears(after, sent)

    def steps(world: World) -> Iterator[tuple[str, World]]:
        def changing(before: Follower, after: Follower) -> World:
            others = list(world.followers)
            others.remove(before)
            return world._replace(followers=tuple(sorted([*others, after])))

        leader, is_after = world.leader, world.snapshot is not None
        issuing = leader._replace(issued=leader.issued + 1)
        if world.snapshot is None:
            yield "snapshot", world._replace(snapshot=leader)
        elif world.life == 1:
            yield "resume", world._replace(life=2, leader=world.snapshot)

        if not leader.log:
            entry = Entry(world.life, issuing.issued, is_after)
            yield "propose", world._replace(leader=issuing._replace(log=(entry,)))
        else:
            sent = leader.log[0]._replace(life=world.life, is_after_the_snapshot=is_after)
            for it in sorted(set(world.followers)):
                if not it.log and (after := hears(it, sent)):
                    yield "append", changing(it, after._replace(log=leader.log))
            if sum(it.log == leader.log for it in world.followers) >= size // 2:
                yield "replicate", world._replace(replicated=leader.log[0])

        if leader.way == "withholding":
            way = "endorsing" if bug == "upgrade-without-a-round" else "ending"
            yield "upgrade", world._replace(leader=leader._replace(way=way))
        elif leader.way == "ending":
            question = Entry(world.life, 0, is_after)
            for some in combinations(range(size - 1), needed):
                heard = [
                    hears(it, question) if at in some else it
                    for at, it in enumerate(world.followers)
                ]
                if None not in heard:
                    followers = tuple(sorted(it for it in heard if it is not None))
                    ended = leader._replace(way="endorsing")
                    yield "last round", world._replace(followers=followers, leader=ended)

        if len(world.ranges) < most_ranges and leader.way != "ending":
            newest = max((it.stamp for it in world.ranges if it.counts), default=0)
            ways = (leader.way == "withholding",)
            for is_withheld in (False, True) if bug == "withheld-when-late" else ways:
                new = Range(issuing.issued, world.life, is_after, leader.log, newest, is_withheld)
                name = "withhold" if is_withheld else "issue"
                yield name, world._replace(leader=issuing, ranges=(*world.ranges, new))

        for number, issued in enumerate(world.ranges):
            if issued.counts or (issued.is_withheld and issued.life != world.life):
                continue
            for it in sorted(set(world.followers)):
                if number not in it.endorsed and (after := endorses(it, issued)):
                    endorsed = tuple(sorted((*it.endorsed, number)))
                    yield f"endorse {number}", changing(it, after._replace(endorsed=endorsed))
            if sum(number in it.endorsed for it in world.followers) >= needed:
                ranges = list(world.ranges)
                ranges[number] = issued._replace(counts=True)
                rest = (
                    it._replace(endorsed=tuple(n for n in it.endorsed if n != number))
                    for it in world.followers
                )
                used = world._replace(ranges=tuple(ranges), followers=tuple(sorted(rest)))
                yield f"use {number}", used

    def is_broken(world: World) -> bool:
        used, entry = [it for it in world.ranges if it.counts], world.replicated
        return (
            len({it.stamp for it in used}) < len(used)
            or any(it.stamp <= it.must_exceed for it in used)
            or any(entry and it.stamp >= entry.at and entry not in it.log for it in used)
        )

    first = Leader(way="withholding" if bug.startswith("upgrade") else "endorsing")
    return explore(World((Follower(),) * (size - 1), first), steps, is_broken)


SOUND = [(4, 3, "as-built"), (6, 2, "as-built"), (12, 1, "as-built"), (4, 2, "upgrade")]
UNSOUND = [
    (4, 2, "any-order"),
    (4, 2, "any-log"),
    (4, 2, "any-entry"),
    (4, 2, "upgrade-without-a-round"),
    (4, 2, "by-a-detour"),
    (4, 2, "one-follower-fewer"),
    (4, 2, "withheld-when-late"),
    # Two majorities of an odd catalog may share only the leader, so it does without endorsements.
    (5, 2, "as-built"),
]

if __name__ == "__main__":
    for design in SOUND + UNSOUND:
        verdict = check(*design)
        print(f"{design[0]} members, {design[1]} ranges, {design[2]}: {verdict}")
        if verdict.startswith("holds") != (design in SOUND):
            sys.exit("That is not the expected verdict.")
