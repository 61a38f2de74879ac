"""What a group that goes back to old disks can still be held to, under each rule that was weighed.

Each group is one log. It may reboot on its present disks or on its first ones, and cannot tell
which. The others keep their logs, but may restart and lose their memory, or be silent.
`journal/bugs/unnoticed-old-majority.md` discusses the verdicts.

    python3 testing/models/restored.py
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore


class Sale(NamedTuple):
    outcome: str = ""
    heard: str = ""
    logged: str = ""
    told: frozenset[str] = frozenset()
    has_rebooted: bool = False
    serves: bool = True


class Outcomes(NamedTuple):
    """One id, its decision group and its shard."""

    # The outcome that must stand once a client has been told it.
    kept: str
    # Nobody is told an outcome until the shard has logged it.
    awaits_the_shard: bool = False
    # After a reboot, an id from before it that has no outcome is aborted.
    aborts_old_ids: bool = False
    is_dated_ahead: bool = False
    # The old disks do not know of the shard, so they cannot wait for it.
    is_shard_added: bool = False

    def steps(self, it: Sale) -> Iterator[tuple[str, Sale]]:
        if it.serves and not it.outcome:
            yield "aborts", it._replace(outcome="abort")
            if not (self.aborts_old_ids and it.has_rebooted) or self.is_dated_ahead:
                yield "commits", it._replace(outcome="commit")
        if it.serves and it.outcome:
            if it.outcome == "commit" or self.awaits_the_shard:
                yield "the shard hears", it._replace(heard=it.outcome)
            if it.logged == it.outcome or not self.awaits_the_shard:
                yield "answers", it._replace(told=it.told | {it.outcome})
        yield "the shard logs", it._replace(logged=it.heard)
        yield "the shard restarts", it._replace(heard=it.logged)
        rebooted = it._replace(has_rebooted=True, serves=False)
        yield "reboots", rebooted
        if it.told <= {self.kept}:
            yield "goes back", rebooted._replace(outcome="")
        if it.heard in ("", it.outcome) or self.is_shard_added:
            yield "ends its roll call", it._replace(serves=True)

    def check(self) -> str:
        return explore(Sale(), self.steps, lambda it: len(it.told) > 1)


class Catalog(NamedTuple):
    term: int = 1
    # The latest term that a decision group has logged, and the latest that a read has had.
    logged: int = 1
    read: int = 0
    repeats: bool = False


class Terms(NamedTuple):
    """The catalog and one decision group. Nobody else remembers a timestamp."""

    logs_terms: bool = False
    # The decision group logs each term before the catalog can go back.
    keeps_up: bool = False
    reads_wait: bool = False
    # A catalog that may have gone back skips so many terms beyond the logged one.
    skips: int = 0
    # It has no more elections than this before a decision group logs a term.
    unlogged: int = 9
    # The group that has just answered it logs that term before it goes back again.
    logs_a_skip: bool = False
    terms: int = 9

    def steps(self, it: Catalog) -> Iterator[tuple[str, Catalog]]:
        is_logged = it.logged == it.term
        if is_logged or not self.reads_wait:
            yield "a read", it._replace(read=it.term)
        if self.logs_terms:
            yield "the term is logged", it._replace(logged=it.term)
        if it.term < self.terms:
            if it.term < it.logged + self.unlogged:
                yield "an election", it._replace(term=it.term + 1)
            if is_logged or not self.keeps_up:
                term = it.logged + self.skips + 1
                back = it._replace(term=term, repeats=term <= it.read)
                yield "goes back", back._replace(logged=term) if self.logs_a_skip else back

    def check(self) -> str:
        return explore(Catalog(), self.steps, lambda it: it.repeats)


HOLDS: list[tuple[Outcomes | Terms, bool]] = [
    (Outcomes("commit"), False),
    (Outcomes("commit", awaits_the_shard=True), True),
    (Outcomes("commit", awaits_the_shard=True, is_shard_added=True), False),
    (Outcomes("abort"), False),
    (Outcomes("abort", aborts_old_ids=True), True),
    (Outcomes("abort", aborts_old_ids=True, is_dated_ahead=True), False),
    (Outcomes("abort", awaits_the_shard=True, is_dated_ahead=True), True),
    (Terms(), False),
    (Terms(logs_terms=True, keeps_up=True), True),
    (Terms(logs_terms=True), False),
    (Terms(logs_terms=True, reads_wait=True), True),
    (Terms(logs_terms=True, skips=2, unlogged=2, logs_a_skip=True), True),
    (Terms(logs_terms=True, skips=2, unlogged=3, logs_a_skip=True), False),
    (Terms(logs_terms=True, skips=2, unlogged=2), False),
]

if __name__ == "__main__":
    for model, holds in HOLDS:
        verdict = model.check()
        print(f"{model}: {verdict}")
        if verdict.startswith("holds") != holds:
            sys.exit("That is not the expected verdict.")
