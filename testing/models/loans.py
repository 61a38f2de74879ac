"""A model of a follower that is lent to its group's thread. Change it first.

The code is in `crates/coordinator/src/decision/replicas.rs`. Entries are numbered, and a later one
has later timestamps. The core thread takes inputs, and ends each turn by sending what is synced and
perhaps lending the replica. The notary may be asked at any point, and must name at least every
entry that has been acknowledged.

    python3 testing/models/loans.py
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore

ENTRIES = 4


class World(NamedTuple):
    logged: int = 0
    synced: int = 0
    acknowledged: int = 0
    replicated: int = 0
    applied: int = 0
    searched: int = 0
    # The end of the log when the last turn ended. Only so much has been given to the disk.
    sent_end: int = 0
    # What the notary says while the replica is lent.
    loan: int | None = None
    is_done: bool = False
    is_short: bool = False


def check(way: str) -> str:
    def newest(it: World) -> tuple[int, World]:
        if it.loan is not None:
            return it.loan, it
        if it.searched != it.sent_end and way != "only-the-thread-searches":
            it = it._replace(searched=it.logged)
        return max(it.applied, it.searched), it

    def steps(it: World) -> Iterator[tuple[str, World]]:
        named, asked = newest(it)
        yield "the notary is asked", asked._replace(is_short=named < it.acknowledged)
        if it.loan is not None:
            yield "it is taken back", it._replace(loan=None, is_done=False)
            if not it.is_done:
                done = it._replace(applied=it.replicated, searched=it.logged, is_done=True)
                yield "its thread runs", done
            if way == "lent-replica-acknowledges":
                yield "acknowledge", it._replace(acknowledged=it.sent_end)
            return
        if it.logged < ENTRIES:
            yield "an entry comes", it._replace(logged=it.logged + 1)
        yield "a sync ends", it._replace(synced=it.sent_end)
        yield "the log is replicated", it._replace(replicated=it.logged)
        yield "it applies", it._replace(applied=it.replicated)
        yield "the turn ends", it._replace(acknowledged=it.synced, sent_end=it.logged)
        if it.applied < it.replicated:
            loan = it.applied if way == "loan-names-what-is-applied" else named
            lent = asked._replace(acknowledged=it.synced, sent_end=it.logged, loan=loan)
            yield "the turn ends with a loan", lent

    return explore(World(), steps, lambda it: it.is_short)


MISTAKES = ["loan-names-what-is-applied", "only-the-thread-searches", "lent-replica-acknowledges"]

if __name__ == "__main__":
    for design in ["as-built", *MISTAKES]:
        verdict = check(design)
        print(f"{design}: {verdict}")
        if verdict.startswith("holds") == (design in MISTAKES):
            sys.exit("That is not the expected verdict.")
