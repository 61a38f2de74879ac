"""Every interleaving of a few claims, named buyers and releases on one row of seats.

`truth` is the decision log's serial order. `table` is what the shard has applied, which lags.
A claim asks for a pick, is bound to plain conditional puts, and goes through two-phase commit.
Any buyer may lack funds. The faults: a shard's leader is replaced but goes on answering, a decision
leader forgets an attempt, a mark expires early, and a pick names any run at all.
Raft, pledges and the other stores are assumed right.

This models crates/participant/src/picking and crates/coordinator/src/decision/leader/picking.rs.
Run it with `python3 testing/models/claims.py`. It fails unless the design holds in every scene, and
each weakened rule fails in the expected way.
"""

import sys
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

FREE, OLD = -1, -2

Keys = tuple[int, ...]
# Each seat is free, or was sold before the scene, or is that transaction's.
Row = tuple[int, ...]


class Kind(NamedTuple):
    name: str
    seats: int = 0
    keys: Keys = ()


class Scene(NamedTuple):
    row: str
    kinds: list[Kind]
    faults: int


class Txn(NamedTuple):
    phase: str = "idle"
    attempt: int = 0
    keys: Keys = ()
    first: Keys = ()
    # The truth has had no run at some instant of the request.
    was_full: bool = False
    # No rival has been about since it began. One whose commit was acknowledged before that is none.
    is_alone: bool = False


class Hold(NamedTuple):
    """An intent, a mark or a finish. An abort's finish has no keys."""

    txn: int
    attempt: int
    keys: Keys
    value: int = OLD


class Shard(NamedTuple):
    table: Row
    intents: frozenset[Hold] = frozenset()
    marks: frozenset[Hold] = frozenset()


class State(NamedTuple):
    truth: Row
    shard: Shard
    finishes: tuple[Hold, ...]
    txns: tuple[Txn, ...]
    deposed: Shard | None
    faults: int


def claim(seats: int) -> Kind:
    return Kind("claim", seats)


def buy(*keys: int) -> Kind:
    return Kind("buy", keys=keys)


def release(*keys: int) -> Kind:
    return Kind("release", keys=keys)


SCENES = [
    Scene("....", [claim(2), claim(2), claim(2)], 0),
    Scene("....", [claim(2), claim(1), claim(3)], 1),
    Scene(".x", [claim(2), buy(0), release(1)], 2),
    Scene(".x.", [claim(2), buy(0), release(1)], 2),
    Scene("xx..", [claim(2), claim(2), release(0, 1)], 2),
    Scene("....", [claim(2), claim(2), buy(1)], 2),
    Scene(".xx..", [claim(3), claim(2), buy(3), release(1, 2)], 1),
]
WEAKENED = {
    "refuses when nothing is open": "false none_left",
    "overlooks undecided releases": "false none_left",
    "tries only all-commit and all-abort": "false none_left",
    "believes a fenced leader's refusal": "false none_left",
    "builds the map before the replay": "false none_left",
    "binds puts without conditions": "seat taken twice",
    "picks again in a replay": "replay diverges",
    "reports a bound put's failure": "claim told condition_failed",
    "answers with the first pick": "answer names other seats",
    "keeps an aborted attempt's mark": "waits for ever",
    "makes no marks": "claims collide",
    "picks the last run": "lone claim misses the best",
    "passes over undecided releases": "lone claim misses the best",
    "believes a fenced leader's pick": "lone claim misses the best",
}


class Violation(Exception):
    pass


def require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise Violation(otherwise)


def runs(seats: set[int], count: int) -> list[Keys]:
    candidates = (tuple(range(first, first + count)) for first in sorted(seats))
    return [run for run in candidates if set(run) <= seats]


def free(row: Row) -> set[int]:
    return {seat for seat, value in enumerate(row) if value == FREE}


def written(row: Row, keys: Keys, value: int) -> Row:
    return tuple(value if seat in keys else old for seat, old in enumerate(row))


def pick(shard: Shard, count: int, rule: str) -> Keys | str:
    """The shard's rule: a run, "wait" or "none"."""
    committed = free(shard.table)
    locked = {seat for it in shard.intents for seat in it.keys}
    freeing = {seat for it in shard.intents if it.value == FREE for seat in it.keys}
    marked = {seat for it in shard.marks for seat in it.keys}
    hoped = set() if rule == "passes over undecided releases" else freeing
    if found := runs((committed - locked | hoped) - marked, count):
        return found[-1 if rule == "picks the last run" else 0]
    possible = {
        "refuses when nothing is open": [],
        "overlooks undecided releases": [committed],
        "tries only all-commit and all-abort": [committed, committed - locked | freeing],
    }.get(rule, [committed | freeing])
    return "wait" if any(runs(seats, count) for seats in possible) else "none"


def changed(s: State, i: int, **fields: Any) -> State:
    return s._replace(txns=(*s.txns[:i], s.txns[i]._replace(**fields), *s.txns[i + 1 :]))


def on_shard(s: State, **fields: Any) -> State:
    return s._replace(shard=s.shard._replace(**fields))


def with_fault(s: State) -> State:
    return s._replace(faults=s.faults - 1)


def done(s: State, i: int, keys: Keys = (), value: int = OLD) -> State:
    finish = Hold(i, s.txns[i].attempt, keys, value)
    return changed(s._replace(finishes=(*s.finishes, finish)), i, **Txn("done")._asdict())


def again(s: State, i: int, kind: Kind) -> State:
    attempt, phase = s.txns[i].attempt, "asking" if kind.name == "claim" else "bound"
    s = s._replace(finishes=(*s.finishes, Hold(i, attempt, ())))
    return changed(s, i, phase=phase, attempt=attempt + 1, keys=())


def begin(s: State, i: int, kind: Kind) -> State:
    is_claim = kind.name == "claim"
    is_quiet = all(it.phase in ("idle", "done") for it in s.txns)
    is_alone = is_claim and is_quiet and all(it.keys for it in s.finishes)
    s = s._replace(txns=tuple(it._replace(is_alone=False) for it in s.txns))
    return changed(s, i, phase="asking" if is_claim else "bound", is_alone=is_alone)


def ask(s: State, i: int, count: int, rule: str) -> Iterator[State]:
    # A claim's new attempt does not give way to the mark of its last one.
    txn, marks = s.txns[i], frozenset(it for it in s.shard.marks if it.txn != i)
    found = pick(s.shard._replace(marks=marks), count, rule)
    is_believed = rule == "believes a fenced leader's refusal"
    if found == "none" or (is_believed and s.deposed and pick(s.deposed, count, rule) == "none"):
        require(txn.was_full, "false none_left")
        yield done(s, i)
    if rule == "believes a fenced leader's pick" and s.deposed:
        stale = pick(s.deposed, count, rule)
        yield from [changed(s, i, phase="bound", keys=stale)] if isinstance(stale, tuple) else []
    run = found if isinstance(found, tuple) else ()
    if run and rule != "makes no marks":
        marks |= {Hold(i, txn.attempt, run)}
    if run and not any(set(run) & set(it.keys) for it in s.shard.intents):
        first = (txn.first or run) if rule == "answers with the first pick" else ()
        yield changed(on_shard(s, marks=marks), i, phase="bound", keys=run, first=first)
    elif found != "none" and marks != s.shard.marks:
        # It keeps rivals away from a run while it waits for the releases in it, and only then.
        yield on_shard(s, marks=marks)


def vote(s: State, i: int, scene: Scene, rule: str) -> Iterator[State]:
    txn, kind = s.txns[i], scene.kinds[i]
    is_claim, keys = kind.name == "claim", kind.keys or txn.keys
    wanted, value = (OLD, FREE) if kind.name == "release" else (FREE, i)
    holders = {it.txn for it in s.shard.intents if set(it.keys) & set(keys)}
    if is_claim and s.faults == scene.faults:
        require(all(scene.kinds[it].name != "claim" for it in holders - {i}), "claims collide")
    if holders:
        return
    is_blind = is_claim and rule == "binds puts without conditions"
    if is_blind or all(s.shard.table[key] == wanted for key in keys):
        intents = s.shard.intents | {Hold(i, txn.attempt, keys, value)}
        yield changed(on_shard(s, intents=intents), i, phase="voted", keys=keys)
    elif is_claim:
        require(rule != "reports a bound put's failure", "claim told condition_failed")
        yield again(s, i, kind)
    else:
        yield done(s, i)


def commit(s: State, i: int, kind: Kind) -> State:
    txn = s.txns[i]
    wanted, value = (OLD, FREE) if kind.name == "release" else (FREE, i)
    require(all(s.truth[key] == wanted for key in txn.keys), "seat taken twice")
    require(txn.first in ((), txn.keys), "answer names other seats")
    if txn.is_alone and txn.attempt == 0:
        require(txn.keys == runs(free(s.truth), kind.seats)[0], "lone claim misses the best")
    return done(s._replace(truth=written(s.truth, txn.keys, value)), i, txn.keys, value)


def finish(s: State, ending: Hold, rule: str) -> State:
    def others(holds: frozenset[Hold]) -> frozenset[Hold]:
        return frozenset(it for it in holds if it[:2] != ending[:2])

    table, intents, marks = s.shard
    keeps = not ending.keys and rule == "keeps an aborted attempt's mark"
    table = written(table, ending.keys, ending.value)
    shard = Shard(table, others(intents), marks if keeps else others(marks))
    return s._replace(shard=shard, finishes=tuple(it for it in s.finishes if it != ending))


def take_over(s: State, scene: Scene, rule: str) -> State:
    table = s.shard.table
    for i, _, keys, value in (it for it in s.finishes if it.keys):
        if scene.kinds[i].name == "claim" and rule == "picks again in a replay":
            require(pick(Shard(table), len(keys), rule) == keys, "replay diverges")
        wanted = OLD if value == FREE else FREE
        require(all(table[key] == wanted for key in keys), "replay diverges")
        table = written(table, keys, value)
    require(table == s.truth, "replay diverges")
    # Only a deposed leader's refusals matter, since any pick at all is tried.
    is_heard = rule == "believes a fenced leader's pick" or pick(s.shard, 3, rule) == "none"
    deposed = s.shard if is_heard else None
    after = s._replace(shard=Shard(table), deposed=deposed)
    for i, (txn, kind) in enumerate(zip(s.txns, scene.kinds, strict=True)):
        if txn.phase == "asking" and rule == "builds the map before the replay":
            is_refused = pick(Shard(s.shard.table), kind.seats, rule) == "none"
            require(txn.was_full or not is_refused, "false none_left")
        elif txn.phase == "voted":
            after = again(after, i, kind)
    return after._replace(finishes=())


def steps(s: State, scene: Scene, rule: str) -> Iterator[State]:
    for i, (txn, kind) in enumerate(zip(s.txns, scene.kinds, strict=True)):
        if txn.phase == "idle":
            yield begin(s, i, kind)
        elif txn.phase == "asking":
            yield from ask(s, i, kind.seats, rule)
        elif txn.phase != "done":
            yield from vote(s, i, scene, rule) if txn.phase == "bound" else [commit(s, i, kind)]
            # Another store refuses.
            yield done(s, i)
    yield from (finish(s, it, rule) for it in s.finishes)


def faults(s: State, scene: Scene, rule: str) -> Iterator[State]:
    for i, (txn, kind) in enumerate(zip(s.txns, scene.kinds, strict=True)):
        if txn.phase == "asking":
            for wild in runs(set(range(len(s.truth))), kind.seats):
                yield changed(s, i, phase="bound", keys=wild, is_alone=False)
        elif txn.phase in ("bound", "voted"):
            # Its decision leader is lost.
            yield again(s, i, kind)
    yield from (on_shard(s, marks=s.shard.marks - {it}) for it in s.shard.marks)
    yield take_over(s, scene, rule)


def settled(s: State, scene: Scene) -> State:
    """Notes who has seen the row full, and forgets what cannot matter."""

    def noted(txn: Txn, kind: Kind) -> Txn:
        is_open = kind.name == "claim" and txn.phase not in ("idle", "done")
        is_full = is_open and not runs(free(s.truth), kind.seats)
        return txn._replace(was_full=True) if is_full else txn

    held = {it[:2] for it in s.shard.intents | s.shard.marks}
    aborts = sorted(it for it in s.finishes if not it.keys and it[:2] in held)
    finishes = (*aborts, *(it for it in s.finishes if it.keys))
    return s._replace(txns=tuple(map(noted, s.txns, scene.kinds)), finishes=finishes)


def explore(scene: Scene, rule: str = "") -> int:
    """The number of states, unless there is a violation."""
    row = tuple(FREE if seat == "." else OLD for seat in scene.row)
    start = State(row, Shard(row), (), (Txn(),) * len(scene.kinds), None, scene.faults)
    seen, queue = {start}, deque([start])
    while queue:
        state = queue.popleft()
        following = list(steps(state, scene, rule))
        if not following:
            require(all(txn.phase == "done" for txn in state.txns), "waits for ever")
            require(state.shard.table == state.truth, "replay diverges")
        if state.faults:
            following.extend(map(with_fault, faults(state, scene, rule)))
        for after in (settled(it, scene) for it in following):
            if after not in seen:
                seen.add(after)
                queue.append(after)
    return len(seen)


def violations(rule: str) -> Iterator[str]:
    for scene in SCENES:
        try:
            explore(scene, rule)
        except Violation as violation:
            yield str(violation)


def main() -> bool:
    print(f"the design holds in {sum(map(explore, SCENES)):,} states", flush=True)
    caught = {rule: expected in violations(rule) for rule, expected in WEAKENED.items()}
    for rule, expected in WEAKENED.items():
        print(f"{rule}: {expected if caught[rule] else 'NOT CAUGHT'}")
    return all(caught.values())


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
