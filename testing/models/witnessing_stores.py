"""Which stores must log a decision group's tally before it tells an outcome.

A vouch leaves two majorities: the copy's, which has leapt, and the first machine's, which knows
nothing of that. Both may run at once, and either may have leapt by a vouch of its own. Any store
may be silent towards either for any time. A store keeps the first side's tally that it logs, and
names it to the other, which halts. Only one side may ever tell an outcome.

A rule must also leave outcomes to be had, long after any vouch, from a new leader that reaches only
the one store which a transaction touched. `journal/tallies.md` discusses the verdicts.

    python3 testing/models/witnessing_stores.py
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore


class Side(NamedTuple):
    has_leapt: bool
    # Its log says that every store has had a tally since the leap.
    is_known: bool = False
    # What its present leader has learnt: who answered the roll call, and who has logged its tally.
    heard: frozenset[int] = frozenset()
    logged: frozenset[int] = frozenset()
    has_told: bool = False


class World(NamedTuple):
    sides: tuple[Side, ...]
    # The side whose tally each store has, if it has one from after the two parted.
    stores: tuple[int | None, ...]


class Rules(NamedTuple):
    stores: int = 3
    # How many must log each tally, and how many must answer a new leader.
    logging: int = 1
    answering: int = 0
    # How many may lack the first tally after a leap.
    spared: int = 0
    # A leader takes its predecessor to have finished that, though the log does not say so.
    trusts_predecessor: bool = False
    both_leap: bool = False
    # A store may be up and unable to log, and its answer then does in place of that.
    answers_suffice: bool = False
    # Otherwise the first machine starts only once the copy has told an outcome.
    run_at_once: bool = True

    def may_tell(self, side: Side) -> bool:
        is_settled = side.is_known or not side.has_leapt
        return is_settled and len(side.logged) >= self.logging and len(side.heard) >= self.answering

    def steps_of(self, it: World, who: int) -> Iterator[tuple[str, World]]:
        side = it.sides[who]

        def becomes(after: Side, stores: tuple[int | None, ...] = it.stores) -> World:
            return World((*it.sides[:who], after, *it.sides[who + 1 :]), stores)

        for store, held in enumerate(it.stores):
            if held in (None, who):
                yield f"{store} answers", becomes(side._replace(heard=side.heard | {store}))
                if self.answers_suffice and (side.is_known or not side.has_leapt):
                    yield f"it tells on {store}'s answer", becomes(side._replace(has_told=True))
                stores = (*it.stores[:store], who, *it.stores[store + 1 :])
                yield f"{store} logs", becomes(side._replace(logged=side.logged | {store}), stores)
        if side.has_leapt and len(side.logged) >= self.stores - self.spared:
            yield "its leap is known", becomes(side._replace(is_known=True))
        is_known = side.is_known or self.trusts_predecessor
        yield "an election", becomes(Side(side.has_leapt, is_known, has_told=side.has_told))
        if self.may_tell(side):
            yield "it tells", becomes(side._replace(has_told=True))

    def steps(self, it: World) -> Iterator[tuple[str, World]]:
        for who, name in enumerate(["copy", "first machine"]):
            if who == 0 or self.run_at_once or it.sides[0].has_told:
                yield from ((f"{name}: {step}", after) for step, after in self.steps_of(it, who))

    def check(self) -> str:
        start = World((Side(True), Side(self.both_leap)), (None,) * self.stores)
        verdict = explore(start, self.steps, lambda it: all(side.has_told for side in it.sides))
        alone = Side(True, is_known=True, heard=frozenset({0}), logged=frozenset({0}))
        is_stuck = verdict.startswith("holds") and not self.may_tell(alone)
        return "WAITS for a store that is not affected" if is_stuck else verdict


VERDICTS = [
    *((Rules(stores, both_leap=both), "holds") for stores in (1, 2, 3) for both in (False, True)),
    # An outcome is told without any store once a second has passed.
    (Rules(logging=0), "BROKEN"),
    (Rules(answers_suffice=True, run_at_once=False), "holds"),
    # A limit: what is told on an answer alone leaves no trace.
    (Rules(answers_suffice=True), "BROKEN"),
    # A leap needs no more stores than any outcome does, or all but one.
    (Rules(spared=2), "BROKEN"),
    (Rules(spared=1), "BROKEN"),
    (Rules(trusts_predecessor=True), "BROKEN"),
    # Each tally is in two stores, and a new leader hears all but one.
    (Rules(logging=2, answering=2, spared=1), "WAITS"),
    # So it would have to be with two stores, of which one may be down.
    (Rules(stores=2, answering=1, spared=1), "BROKEN"),
    # Most stores log a leap, and most answer a new leader.
    (Rules(answering=2, spared=1), "BROKEN"),
]

if __name__ == "__main__":
    for rules, expected in VERDICTS:
        verdict = rules.check()
        print(f"{rules}: {verdict}")
        if not verdict.startswith(expected):
            sys.exit("That is not the expected verdict.")
