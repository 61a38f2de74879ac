"""One parcel of bodies, of which each member of a decision group logs a piece with one entry.

It models the rules of crates/replica/src/parcels/mod.rs. `ForShards` follows a parcel until its
release: once it is named, any half of the group must be able to rebuild it, if their disks are
good. That takes a leader's denials at one instant, and `Gather` takes them one by one. Disks may
be lost without end, a minority at a time. An old disk is at worst an empty one.

Raft, seals, floors and hearsay are taken to be right. The entries that name the parcel are left
out: they may be replicated at any time, and any later leader may lack them.

Run it with `python3 testing/models/pieces.py`. It fails unless just the sound rules hold.
Arguments are further sizes of group to try, such as 8.
"""

import sys
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from explore import explore

T = TypeVar("T", "Member", "Asked")


def each_kind(members: tuple[T, ...]) -> Iterator[tuple[T, tuple[T, ...]]]:
    """One member of each kind with all the others, since those of a kind are interchangeable."""
    for at, me in enumerate(members):
        if at == 0 or members[at - 1] != me:
            yield me, members[:at] + members[at + 1 :]


class Rules:
    """The sizes in the comments are for twelve members."""

    def __init__(self, size: int, flaw: str = "") -> None:
        self.size, self.flaw = size, flaw
        self.half = size // 2
        self.majority = self.half + 1
        self.minority = size - self.majority
        self.needed = max(2, size // 3)  # Four pieces rebuild the parcel.
        self.quorum = self.majority + self.needed - 1  # Ten.
        self.denials = size - self.quorum + 1  # Three.


class Member(NamedTuple):
    # "none" if its log ends before the parcel's entry. Otherwise "piece" or "bare".
    copy: str = "none"
    # Or "lost" until it has a floor, and then "owing" if that covers the entry. Both are bad disks.
    # A "newcomer" has such a floor too, but is no bad disk. Only flawed rules let it take one.
    standing: str = "sound"
    is_counted: bool = False  # The parcel's own leader has its acknowledgment.
    has_left_term: bool = False

    @property
    def is_bad(self) -> bool:
        return self.standing in ("lost", "owing")


class Log(NamedTuple):
    members: tuple[Member, ...]
    is_named: bool = False
    is_given_up: bool = False  # A later leader has concluded that nobody can ever name it.


def pieces(members: tuple[T, ...]) -> int:
    return sum(it.copy == "piece" for it in members)


class ForShards(Rules):
    def __init__(self, size: int, flaw: str = "", *, has_early_election: bool = True) -> None:
        super().__init__(size, flaw)
        # Twelve can be searched only if no later term begins before the parcel is named.
        self.has_early_election = has_early_election

    def receive(self, me: Member, log: Log) -> Iterator[tuple[str, Member]]:
        """Only an append takes a log past a live parcel. A copied table leaves the log alone."""
        if not me.has_left_term and not log.is_named:
            yield "log a piece", me._replace(copy="piece", is_counted=True)
            if self.flaw == "unsealed-pieces-count":
                yield "acknowledge, and lose the last write", me._replace(is_counted=True)
        elif pieces(log.members) >= self.needed:
            yield "log a rebuilt piece", me._replace(copy="piece")
        is_excused = (self.flaw, me.standing) in [
            ("rejoiner-needs-no-piece", "owing"),
            ("moves-ignore-pieces", "newcomer"),
        ]
        if log.is_given_up or (log.is_named and is_excused):
            yield "pass it without a piece", me._replace(copy="bare")
        if self.flaw == "live-parcel-is-secured" and pieces(log.members) >= self.majority:
            yield "skip it", me._replace(copy="bare")

    def rejoin(self, me: Member, others: tuple[Member, ...]) -> Iterator[tuple[str, Member]]:
        # It takes the highest term and the furthest log of whichever half of the group answers.
        stayers = sum(not it.has_left_term and it.standing != "lost" for it in others)
        has_left = stayers < self.half and self.flaw != "rejoiner-forgets-the-term"
        is_beside = self.flaw == "pieces-beside-the-log"
        if sum(it.copy == "none" and it.standing == "sound" for it in others) >= self.half:
            # Whoever answered tells the leader of the new life, with its own acknowledgment.
            fresh = Member("none", "sound", me.is_counted and self.flaw == "no-hearsay", has_left)
            if me.standing == "lost":
                yield "be sound at a floor below it", fresh
            elif me.standing == "sound":
                yield "move, with a floor below it", fresh
        if me.standing == "lost":
            yield "take a floor", me._replace(standing="owing", has_left_term=has_left)
            if is_beside:
                yield "be sound at a floor below its naming", me._replace(standing="sound")
        elif me.standing == "sound":
            is_lax = self.flaw in ("move-on-a-majority", "moves-ignore-pieces")
            if is_lax and pieces(others) >= self.majority:
                yield "move", Member("none", "newcomer", me.is_counted, has_left)
        elif me.copy != "none":
            yield "be sound", me._replace(standing="sound")
        if not me.is_bad and sum(it.is_bad for it in others) < self.minority:
            yield "lose a disk", Member("none", "lost", me.is_counted)

    def own_steps(
        self, me: Member, others: tuple[Member, ...], log: Log
    ) -> Iterator[tuple[str, Member]]:
        yield from self.rejoin(me, others)
        if me.standing == "lost":
            return
        if me.copy == "none":
            yield from self.receive(me, log)
        if me.copy == "piece" and self.flaw == "open-parcel-is-dropped" and not log.is_named:
            yield "checkpoint without it", me._replace(copy="bare")
        if self.has_early_election and not me.has_left_term and not log.is_named:
            yield "learn of a later term", me._replace(has_left_term=True)

    def may_give_up(self, log: Log) -> bool:
        """Whether a later leader can find that the parcel will never have had its quorum."""
        in_term = [it for it in log.members if it.has_left_term or log.is_named]
        asked = log.members if self.flaw == "denial-in-the-old-term" else in_term
        deniers = [it.standing for it in asked if it.copy == "none" and it.standing != "lost"]
        doubtful = self.denials + self.minority
        return len(in_term) >= self.majority and (
            self.flaw == "give-up-unasked"
            or deniers.count("sound") >= self.denials - (self.flaw == "one-sound-denial-fewer")
            or len(deniers) >= doubtful - (self.flaw == "one-doubtful-denial-fewer")
        )

    def steps(self, log: Log) -> Iterator[tuple[str, Log]]:
        for me, others in each_kind(log.members):
            for name, after in self.own_steps(me, others, log):
                yield name, log._replace(members=tuple(sorted((*others, after))))
        quorum = self.quorum - (self.flaw == "one-holder-fewer")
        if sum(it.is_counted for it in log.members) >= quorum:
            # Counts and terms no longer matter: any member may hear any leader from here on.
            members = sorted(Member(it.copy, it.standing) for it in log.members)
            yield "name it", log._replace(members=tuple(members), is_named=True)
        if self.may_give_up(log):
            yield "give it up", log._replace(is_given_up=True)

    def is_broken(self, log: Log) -> bool:
        lacking = sum(it.copy != "piece" and not it.is_bad for it in log.members)
        return log.is_named and (self.half - lacking < self.needed or log.is_given_up)

    def verdict(self) -> str:
        return explore(Log((Member(),) * self.size), self.steps, self.is_broken)


@dataclass(frozen=True)
class History:
    """A way for twelve to lose a parcel that is kept apart from the log, from its naming on."""

    name: str
    flaw: str
    present: int  # So many sound members then cannot rebuild it.

    def verdict(self, is_flawed: bool) -> str:
        rules = ForShards(12, self.flaw if is_flawed else "")
        start = Log((Member(),) * 2 + (Member("piece"),) * 10, is_named=True)

        def is_broken(log: Log) -> bool:
            lacking = sum(it.copy != "piece" and it.standing == "sound" for it in log.members)
            return self.present - lacking < rules.needed

        return explore(start, rules.steps, is_broken)


class Asked(NamedTuple):
    copy: str = "none"  # Or "piece".
    standing: str = "sound"  # Or "lost", or "owing".
    has_left_term: bool = False  # That of the leader who asks.
    denial: str = ""  # Its standing when that leader last counted one from this seat.


class Gather(Rules):
    """A leader asks about a parcel that was on ten. No piece reaches it, and it may be deposed."""

    def own_steps(self, me: Asked, others: tuple[Asked, ...]) -> Iterator[tuple[str, Asked]]:
        answerers = [it for it in others if it.standing != "lost"]
        leavers = sum(it.has_left_term for it in answerers)
        if me.standing == "lost":
            has_left = len(answerers) - leavers < self.half
            yield "take a floor", me._replace(standing="owing", has_left_term=has_left)
            return
        yield "learn of a later term", me._replace(has_left_term=True)
        if me.copy == "none" and me.has_left_term and leavers + 1 >= self.majority:
            yield "get a piece from a later leader", me._replace(copy="piece", standing="sound")
        is_counted = not me.has_left_term or self.flaw == "denials-of-any-later-term"
        if me.copy == "none" and is_counted:
            yield "deny", me._replace(denial=me.standing)
        if sum(it.standing != "sound" for it in others) < self.minority:
            yield "lose a disk", Asked(standing="lost", denial=me.denial)

    def steps(self, members: tuple[Asked, ...]) -> Iterator[tuple[str, tuple[Asked, ...]]]:
        for me, others in each_kind(members):
            for name, after in self.own_steps(me, others):
                yield name, tuple(sorted((*others, after)))

    def gives_up(self, members: tuple[Asked, ...]) -> bool:
        denials = [it.denial for it in members if it.denial]
        doubtful = self.denials + self.minority
        return denials.count("sound") >= self.denials or len(denials) >= doubtful

    def verdict(self) -> str:
        start = (Asked(),) * (self.size - self.quorum) + (Asked("piece"),) * self.quorum
        return explore(start, self.steps, self.gives_up)


SHARDS_FLAWS = [
    "pieces-beside-the-log",
    "rejoiner-needs-no-piece",
    "one-holder-fewer",
    "unsealed-pieces-count",
    "no-hearsay",
    "move-on-a-majority",
    "live-parcel-is-secured",
    "open-parcel-is-dropped",
    "give-up-unasked",
    "one-sound-denial-fewer",
    "one-doubtful-denial-fewer",
    "denial-in-the-old-term",
    "rejoiner-forgets-the-term",
]
HISTORIES = [
    History("two holders catch up, and five leave", "rejoiner-needs-no-piece", present=7),
    History("a holder moves, and six admit a seventh", "moves-ignore-pieces", present=6),
]


def report(name: str, verdict: str, is_flawed: bool) -> None:
    print(f"{name}: {verdict}", flush=True)
    if verdict.startswith("holds") == is_flawed:
        sys.exit("That is not the expected verdict.")


if __name__ == "__main__":
    for history in HISTORIES:
        report(f"{history.name}, {history.flaw}", history.verdict(True), is_flawed=True)
        report(f"{history.name}, sound rules", history.verdict(False), is_flawed=False)
    for flaw in SHARDS_FLAWS:
        report(f"{flaw}, 6 members", ForShards(6, flaw).verdict(), is_flawed=True)
    flaw = "denials-of-any-later-term"
    report(f"{flaw}, 6 members", Gather(6, flaw).verdict(), is_flawed=True)
    for size in [6, *map(int, sys.argv[1:])]:
        report(f"denials one by one, {size} members", Gather(size).verdict(), is_flawed=False)
        report(f"for shards, {size} members", ForShards(size).verdict(), is_flawed=False)
    verdict = ForShards(12, has_early_election=False).verdict()
    report("for shards, 12 members, no election before the naming", verdict, is_flawed=False)
