"""A model of closing a decision group (`crates/protocol/src/closing.rs`). Change it first.

The catalog closes and reopens group 0 at any moment, though that may be running. Group 1 is always
open. Meanwhile a shard with one seat changes leader, and its deposed leaders run on. News of a
closing or a reopening may come at any later time. Each log takes an entry in one step, and feeds
drop nothing. A leader may also bid farewell, which is what a parent's seal is to its heirs.
A takeover has many steps: each commit is replayed and may be logged, and then the parked intents
are adopted. Any message may come between them.

    python3 testing/models/closing.py
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple, TypeVar

from explore import explore

Item = TypeVar("Item")
REFUND = ""


class Log(NamedTuple):
    buyer: str = ""
    places: tuple[int, ...] = (0, 0)
    closing: int = 0
    intents: frozenset[int] = frozenset()
    # The term whose leader has bid farewell with those intents.
    farewell: int = 0


class Leader(NamedTuple):
    term: int
    log: Log
    # During its takeover: the closing that the catalog named, and where each feed ends.
    told: int | None = None
    ends: tuple[int | None, ...] = (None, None)
    adopts: bool = False
    has_adopted: bool = False
    serves: bool = False
    held: frozenset[int] = frozenset()
    parked_for: int = 0
    reopened: int = 0
    has_left: bool = False


class Attempt(NamedTuple):
    phase: str = "unsent"
    is_stamped: bool = False
    voter: int = 0


class World(NamedTuple):
    attempts: tuple[Attempt, ...]
    leaders: tuple[Leader, ...] = (Leader(1, Log(), serves=True),)
    replicated: Log = Log()
    commits: tuple[int, ...] = ()
    # The catalog's latest closing, and its fence.
    closing: int = 0
    is_closed: bool = False
    fence: int = 1
    # Its word of a reopening, with the fence in that, and the last that group 0 has had.
    reopening: tuple[int, int] | None = None
    reopened: int = 0
    fences: tuple[int, ...] = (1, 1)
    has_erred: bool = False


Steps = Iterator[tuple[str, World]]


def put(items: tuple[Item, ...], at: int, item: Item) -> tuple[Item, ...]:
    return (*items[:at], item, *items[at + 1 :])


class Model(NamedTuple):
    # Each transaction's group, and the buyer that it gives the seat to.
    sales: tuple[tuple[int, str], ...]
    closings: int = 1
    terms: int = 2
    fault: str = ""
    mistake: str = ""

    def run(self, buyer: str, sales: list[int]) -> str | None:
        """Who has the seat afterwards, unless one of them is invalid."""
        for sale in sales:
            if bool(buyer) == bool(self.sales[sale][1]):
                return None
            buyer = self.sales[sale][1]
        return buyer

    def feed(self, world: World, group: int) -> list[int]:
        return [sale for sale in world.commits if self.sales[sale][0] == group]

    def is_broken(self, world: World) -> bool:
        truth = self.run("", list(world.commits))
        readers = (it for it in world.leaders if it.serves and it.term >= world.fence)
        misreads = any(not it.held and it.log.buyer != truth for it in readers)
        misholds = any(self.misholds(world, it) for it in world.leaders if it.serves)
        return world.has_erred or truth is None or misreads or misholds

    def misholds(self, world: World, me: Leader) -> bool:
        """Whether it holds a commit that it has applied, or has ended an intent that is parked."""
        applied = self.feed(world, 0)[: me.log.places[0]]
        return (
            not me.held.isdisjoint(applied) or me.log.closing > 0 and not me.log.intents <= me.held
        )

    def steps(self, world: World) -> Steps:
        yield from self.catalog(world)
        yield from self.decisions(world)
        logs = [("election", world.replicated)]
        if self.fault == "refounding":
            for old in world.leaders:
                kept = old.log.closing * (self.mistake == "founder-keeps-a-parking")
                logs.append((f"refounding from {old.term}", old.log._replace(closing=kept)))
        for name, log in logs if len(world.leaders) < self.terms else []:
            leaders = (*world.leaders, Leader(len(world.leaders) + 1, log))
            yield name, world._replace(leaders=leaders, replicated=log)
        for me in world.leaders:
            phase = self.serve if me.serves else self.adopt if me.adopts else self.take_over
            for name, after in phase(world, me):
                yield f"{me.term} {name}", after

    def catalog(self, world: World) -> Steps:
        if world.is_closed:
            fence = 0 if self.mistake == "reopened-without-fences" else world.fence
            yield "reopening", world._replace(is_closed=False, reopening=(world.closing, fence))
        elif world.closing < self.closings:
            yield "closing", world._replace(is_closed=True, closing=world.closing + 1)
        if world.reopening:
            reopened, fence = world.reopening
            fences = put(world.fences, 0, max(fence, world.fences[0]))
            yield "group 0 hears", world._replace(reopening=None, reopened=reopened, fences=fences)

    def decisions(self, world: World) -> Steps:
        is_open = world.reopened == world.closing or self.mistake == "closed-group-gets-timestamps"
        for sale, attempt in enumerate(world.attempts):
            group, ways = self.sales[sale][0], []
            if attempt.phase == "unsent":
                ways.append(Attempt("sent", is_stamped=group > 0))
            if attempt.phase in ("sent", "voted") and is_open:
                ways.append(attempt._replace(is_stamped=True))
            if attempt.phase == "voted":
                ways.append(Attempt("aborted"))
                if attempt.is_stamped and attempt.voter >= world.fences[group]:
                    ways.append(Attempt("committed"))
            for way in ways:
                commits = world.commits + (sale,) * (way.phase == "committed")
                after = world._replace(attempts=put(world.attempts, sale, way), commits=commits)
                yield f"sale {sale} {'stamped' if way.phase == attempt.phase else way.phase}", after

    def take_over(self, world: World, me: Leader) -> Steps:
        found = me.log
        is_next = me.term == me.log.farewell + 1 or self.mistake == "any-farewell-will-do"
        inherits = me.log.farewell > 0 and is_next
        if me.term >= world.fence and (me.told is None or inherits and not me.told):
            told = me._replace(told=world.closing * world.is_closed)
            yield "asks the catalog", with_leader(world, told)._replace(fence=me.term)
        for group in (it for it in (0, 1) if me.term >= world.fences[it]):
            read = me._replace(ends=put(me.ends, group, len(self.feed(world, group))))
            fences = put(world.fences, group, me.term)
            yield f"fences {group}", with_leader(world, read)._replace(fences=fences)
        skips = me.log.closing > 0 and {
            "any-parking-will-do": True,
            "any-closing-will-do": bool(me.told),
            "closed-feed-replayed": me.told == me.log.closing and me.ends[0] is None,
        }.get(self.mistake, me.told == me.log.closing)
        if inherits and me.told and me.ends[0] is None:
            skips, me = True, me._replace(log=me.log._replace(closing=me.told))
        first, second = me.log.places[0] if skips else me.ends[0], me.ends[1]
        if me.told is None or first is None or second is None:
            return
        ends = (first, second)
        missed = [it for g in (0, 1) for it in self.feed(world, g)[me.log.places[g] : ends[g]]]
        missed.sort(key=world.commits.index)
        for count in range(1, len(missed) + 1) if me.term == len(world.leaders) else []:
            done = [self.sales[it][0] for it in missed[:count]]
            places = tuple(it + done.count(group) for group, it in enumerate(found.places))
            part = found._replace(buyer=self.run(found.buyer, missed[:count]) or "", places=places)
            yield f"logs {count} replayed", world._replace(replicated=part)
        buyer = self.run(me.log.buyer, missed)
        log = (me.log if skips else Log())._replace(buyer=buyer or "", places=ends, farewell=0)
        adopting = Leader(me.term, log, adopts=True, parked_for=log.closing)
        if not log.intents:
            adopting = adopting._replace(adopts=False, serves=True)
        yield "has replayed", with_leader(world, adopting)._replace(has_erred=buyer is None)

    def adopt(self, world: World, me: Leader) -> Steps:
        if not me.has_adopted:
            adopted = me._replace(held=me.log.intents, has_adopted=True)
            yield "adopts", with_leader(world, adopted)
            return
        yield (
            "serves",
            with_leader(world, me._replace(adopts=False, has_adopted=False, serves=True)),
        )
        for sale in me.held:
            if not me.parked_for or self.mistake == f"{world.attempts[sale].phase}-while-adopting":
                yield from self.finish(world, me, sale)

    def serve(self, world: World, me: Leader) -> Steps:
        if me.term == len(world.leaders):
            yield "logs", world._replace(replicated=me.log)
        if me.has_left:
            return
        for sale in range(len(self.sales)):
            yield from self.handle(world, me, sale)
        intents = frozenset(it for it in me.held if self.sales[it][0] == 0)
        if self.fault == "handover":
            log = me.log._replace(intents=intents, farewell=me.term)
            gone = me._replace(log=log, has_left=self.mistake != "votes-after-its-farewell")
            yield "bids farewell", with_leader(world, gone)
        for closing in range(max(me.parked_for, me.reopened) + 1, world.closing + 1):
            log = me.log._replace(closing=closing, intents=intents)
            yield "parks", with_leader(world, me._replace(log=log, parked_for=closing))
        is_later = world.reopened >= me.parked_for or self.mistake == "any-reopening-unparks"
        is_in_force = me.term >= world.fences[0] or self.mistake == "fenced-leader-unparks"
        if me.parked_for and is_later and is_in_force:
            log = Log(me.log.buyer, me.log.places)
            free = me._replace(log=log, parked_for=0, reopened=me.parked_for)
            fences = put(world.fences, 0, max(me.term, world.fences[0]))
            yield "unparks", with_leader(world, free)._replace(fences=fences)
        is_early = world.attempts[0].is_stamped and self.mistake != "resumed-after-the-timestamp"
        if (
            self.fault == "resumed"
            and me.term == 1
            and not (is_early or me.held or any(me.log.places))
        ):
            yield "is resumed", with_leader(world, me._replace(parked_for=0))

    def handle(self, world: World, me: Leader, sale: int) -> Steps:
        group, attempt = self.sales[sale][0], world.attempts[sale]
        buyer = self.run(me.log.buyer, [sale])

        def may(verb: str) -> bool:
            return group > 0 or not me.parked_for or self.mistake == f"{verb}-while-parked"

        if attempt.phase == "sent" and me.term >= world.fences[group] and not me.held:
            if buyer is not None and may("votes"):
                attempts = put(world.attempts, sale, attempt._replace(phase="voted", voter=me.term))
                after = with_leader(world, me._replace(held=frozenset([sale])))
                yield f"votes for {sale}", after._replace(attempts=attempts)
            # A refusal takes no timestamp, so nothing stops a resumed leader's.
            if buyer is None and may("refuses") and self.fault != "resumed":
                is_false = self.run("", [*world.commits, sale]) is not None
                yield f"refuses {sale}", world._replace(has_erred=is_false)
        if sale in me.held and may("finishes"):
            yield from self.finish(world, me, sale)

    def finish(self, world: World, me: Leader, sale: int) -> Steps:
        group = self.sales[sale][0]
        free, place = me._replace(held=frozenset()), me.log.places[group]
        if world.attempts[sale].phase == "aborted":
            yield f"undoes {sale}", with_leader(world, free)
        if self.feed(world, group)[place:][:1] == [sale]:
            places = put(me.log.places, group, place + 1)
            log = me.log._replace(buyer=self.sales[sale][1], places=places)
            yield f"finishes {sale}", with_leader(world, free._replace(log=log))


def with_leader(world: World, leader: Leader) -> World:
    return world._replace(leaders=put(world.leaders, leader.term - 1, leader))


RESALE = Model(((0, "ann"), (1, REFUND), (1, "bob")))
RACE = Model(((0, "ann"), (1, "bob")))
MISTAKES = {
    RESALE: [
        "any-parking-will-do",
        "votes-while-parked",
        "refuses-while-parked",
        "finishes-while-parked",
        "committed-while-adopting",
        "aborted-while-adopting",
        "any-reopening-unparks",
        "fenced-leader-unparks",
        "reopened-without-fences",
    ],
    Model(((0, "ann"), (1, REFUND)), terms=3): ["closed-feed-replayed"],
    RACE._replace(closings=2): ["any-closing-will-do"],
    Model(((0, "ann"),), terms=3, fault="refounding"): ["founder-keeps-a-parking"],
    RACE._replace(terms=3, fault="handover"): ["any-farewell-will-do", "votes-after-its-farewell"],
    RACE._replace(closings=2, fault="handover"): [],
    RESALE._replace(fault="handover"): [],
    # The second is no mistake in the rules, but a history that none of them prevents.
    RACE._replace(fault="resumed"): ["closed-group-gets-timestamps", "resumed-after-the-timestamp"],
}

if __name__ == "__main__":
    for sound, mistakes in MISTAKES.items():
        for model in (sound._replace(mistake=it) for it in ["", *mistakes]):
            verdict = explore(World((Attempt(),) * len(model.sales)), model.steps, model.is_broken)
            print(f"{model.mistake or model}: {verdict}", flush=True)
            if verdict.startswith("holds") == bool(model.mistake):
                sys.exit("That is not the expected verdict.")
