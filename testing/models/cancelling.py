"""Every interleaving of resolves that go together, commits, orphans, expiry and elections.

There are two ids, and the first may expire. Any request may come at any time, and any number of
times. A leader has applied every earlier term's records before it serves. Its successor keeps
any prefix of those that were on their way. Raft and two-phase commit are assumed right, and an
attempt that has begun may commit at any time.

This models crates/coordinator/src/decision/leader/{cancelling,orphans}.rs. Run it with `python3
testing/models/cancelling.py`. It fails unless the design holds, and each weakened rule breaks
it.
"""

import sys
from collections.abc import Iterator
from functools import partial
from itertools import product
from typing import NamedTuple

from explore import explore

IDS, OLD = (0, 1), 0
WEAKENED = [
    "overlooks the log",
    "overlooks an attempt",
    "leaves the id open to a commit",
    "answers when it proposes",
    "answers for all at the first record",
    "names an expired id",
    "answers only if the last record took effect",
]


class Record(NamedTuple):
    id: int
    what: str
    in_bulk: bool = False
    ends_its_request: bool = False


class State(NamedTuple):
    # Each id's outcomes in the applied log.
    outcomes: tuple[tuple[str, ...], ...] = ((), ())
    has_expired: bool = False
    on_the_way: tuple[Record, ...] = ()
    attempts: frozenset[int] = frozenset()
    # The calls whose records have taken effect, until their request's answer.
    cancelled: frozenset[int] = frozenset()
    told_cancelled: frozenset[int] = frozenset()
    elections: int = 0


def is_known(s: State, id: int) -> bool:
    return bool(s.outcomes[id]) or (id == OLD and s.has_expired)


def is_proposed(s: State, id: int, counts_bulk: bool = True) -> bool:
    return any(
        it.id == id and it.what != "expire" and (counts_bulk or not it.in_bulk)
        for it in s.on_the_way
    )


def propose(s: State, record: Record) -> State:
    return s._replace(on_the_way=(*s.on_the_way, record))


def is_untouched(s: State, id: int, rule: str) -> bool:
    is_under_way = id in s.attempts and rule != "overlooks an attempt"
    return (
        not (is_known(s, id) and rule != "overlooks the log")
        and not is_under_way
        and not is_proposed(s, id)
    )


def resolve_alone(s: State, id: int) -> State:
    if is_known(s, id) or is_proposed(s, id):
        return s
    return propose(s._replace(attempts=s.attempts - {id}), Record(id, "cancelled"))


def resolve_together(s: State, ids: tuple[int, ...], rule: str) -> State:
    before, left = len(s.on_the_way), []
    for id in ids:
        if is_untouched(s, id, rule):
            s = propose(s, Record(id, "cancelled", in_bulk=True))
            if rule == "answers when it proposes":
                s = s._replace(told_cancelled=s.told_cancelled | {id})
        else:
            left.append(id)
    if len(s.on_the_way) > before:
        s = s._replace(
            on_the_way=(*s.on_the_way[:-1], s.on_the_way[-1]._replace(ends_its_request=True))
        )
    for id in left:
        s = resolve_alone(s, id)
    return s


def apply(s: State, rule: str) -> State:
    record, s = s.on_the_way[0], s._replace(on_the_way=s.on_the_way[1:])
    if record.what == "expire":
        return s._replace(has_expired=True)
    is_void = record.id == OLD and s.has_expired
    if not is_void:
        s = s._replace(
            outcomes=tuple(
                (*it, record.what) if id == record.id else it for id, it in enumerate(s.outcomes)
            )
        )
    if record.in_bulk and (not is_void or rule == "names an expired id"):
        s = s._replace(cancelled=s.cancelled | {record.id})
    if (
        record.in_bulk
        and not record.ends_its_request
        and rule == "answers for all at the first record"
    ):
        s = s._replace(told_cancelled=s.told_cancelled | {s.on_the_way[0].id})
    if record.ends_its_request and not (
        is_void and rule == "answers only if the last record took effect"
    ):
        s = s._replace(told_cancelled=s.told_cancelled | s.cancelled, cancelled=frozenset())
    return s


def elect(s: State, kept: int) -> State:
    s = s._replace(on_the_way=tuple(Record(it.id, it.what) for it in s.on_the_way[:kept]))
    while s.on_the_way:
        s = apply(s, "")
    return s._replace(attempts=frozenset(), cancelled=frozenset(), elections=s.elections + 1)


def steps(rule: str, s: State) -> Iterator[tuple[str, State]]:
    for ids in product(IDS, repeat=2):
        yield f"resolve {ids}", resolve_together(s, ids, rule)
    for id in IDS:
        yield f"resolve {id}", resolve_alone(s, id)
        if not is_known(s, id) and not is_proposed(
            s, id, counts_bulk=rule != "leaves the id open to a commit"
        ):
            yield f"begin {id}", s._replace(attempts=s.attempts | {id})
        if id in s.attempts:
            yield (
                f"commit {id}",
                propose(s._replace(attempts=s.attempts - {id}), Record(id, "committed")),
            )
        if is_untouched(s, id, rule):
            yield f"a shard names {id}", propose(s, Record(id, "unavailable"))
    if not s.has_expired and Record(OLD, "expire") not in s.on_the_way:
        yield "move the horizon", propose(s, Record(OLD, "expire"))
    if s.on_the_way:
        yield "apply", apply(s, rule)
    if s.elections < 2:
        for kept in range(len(s.on_the_way) + 1):
            yield f"elect, keeping {kept}", elect(s, kept)


def is_broken(s: State) -> bool:
    has_two_outcomes = any(len(it) > 1 for it in s.outcomes)
    is_told_falsely = any(s.outcomes[id] != ("cancelled",) for id in s.told_cancelled)
    is_left_untold = bool(s.cancelled) and not any(it.in_bulk for it in s.on_the_way)
    return has_two_outcomes or is_told_falsely or is_left_untold


def main() -> int:
    failures = 0
    for rule in ["the design", *WEAKENED]:
        verdict = explore(State(), partial(steps, rule), is_broken)
        print(f"{rule}: {verdict}")
        failures += verdict.startswith("BROKEN") != (rule in WEAKENED)
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
