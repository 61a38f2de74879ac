"""One machine is resumed from a snapshot of its memory, and no hypervisor or clock says so.

Each model has a leader, and a group of coordinators of some size that hears from it:

- `votes`: a shard's leader pledges its votes, as in crates/protocol/src/pledge.rs.
- `farewells`: it logs that it has no other votes only once a further pledge is cleared.
- `stamps`: the catalog's leader is held against the decision logs.
- `repeats`: it gives out timestamps only once a majority has heard from it.
- `aborts`: a decision leader frees keys only once a majority has heard from it.
- `log`: Raft itself, whose only help is that majorities may share two members.

Run it with `python3 testing/models/pledges.py`. It fails unless just the sound designs hold.
"""

import sys
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

from explore import explore

# A chain is a text with a letter for each pledge: a vote for Ann or Eve, or one for another seat.
BUYERS = "ae"
OTHER = "x"
Chains = frozenset[str]


def majorities(size: int) -> list[frozenset[int]]:
    return [frozenset(it) for it in combinations(range(size), size // 2 + 1)]


class Deposit(NamedTuple):
    chain: str = ""
    answered: frozenset[int] = frozenset()
    doubts: Chains = frozenset()
    is_cleared: bool = False


class Votes(NamedTuple):
    notaries: tuple[Chains, ...]
    leader: str = ""
    snapshot: str | None = ""
    deposits: tuple[Deposit, ...] = (Deposit(), Deposit())
    has_restarted: bool = False


def votes(size: int, way: str) -> str:
    def steps(world: Votes) -> Iterator[tuple[str, Votes]]:
        def keeping(notary: int, chains: Chains) -> Votes:
            all_ = world.notaries
            return world._replace(notaries=(*all_[:notary], chains, *all_[notary + 1 :]))

        def having(base: Votes, at: int, deposit: Deposit) -> Votes:
            return base._replace(deposits=(*base.deposits[:at], deposit, *base.deposits[at + 1 :]))

        if OTHER not in world.leader:
            yield "vote for another seat", world._replace(leader=world.leader + OTHER)
        for at, (buyer, it) in enumerate(zip(BUYERS, world.deposits, strict=True)):
            if not it.chain and not set(BUYERS) & set(world.leader):
                after = world._replace(leader=world.leader + buyer)
                yield f"vote for {buyer}", having(after, at, it._replace(chain=after.leader))
            is_enough = len(it.answered) > size // 2
            may_ask = (it.chain or way == "asked-beside-the-vote") and not is_enough
            for notary in sorted(set(range(size)) - it.answered) if may_ask else ():
                kept = world.notaries[notary]
                apart = {c for c in kept if not (c.startswith(it.chain) or it.chain.startswith(c))}
                after = keeping(notary, kept | {it.chain})
                asked = it._replace(answered=it.answered | {notary}, doubts=it.doubts | apart)
                yield f"{notary} records {buyer}", having(after, at, asked)
            own = {it.chain} if it.doubts and way != "only-the-doubts-are-shown" else set()
            is_known = way == "doubts-ignored" or all(map(world.leader.startswith, it.doubts | own))
            if it.chain and is_enough and is_known:
                yield f"sell to {buyer}", having(world, at, it._replace(is_cleared=True))
        if world.snapshot is not None:
            yield "snapshot", world._replace(snapshot=world.leader)
            yield "resume", world._replace(leader=world.snapshot, snapshot=None)
        # That is no better if the notary is on the resumed machine.
        if way == "one-notary-forgets" and not world.has_restarted:
            yield "0 forgets", keeping(0, frozenset())._replace(has_restarted=True)

    start = Votes((frozenset(),) * size)
    return explore(start, steps, lambda world: all(it.is_cleared for it in world.deposits))


class Farewell(NamedTuple):
    leader: str = ""
    snapshot: str | None = ""
    made: Chains = frozenset()
    cleared: Chains = frozenset()
    logged: str | None = None


def farewells(_size: int, way: str) -> str:
    """It rests on `votes`: only one of two chains is cleared. Parkings and seals are the same."""

    def steps(world: Farewell) -> Iterator[tuple[str, Farewell]]:
        has_stopped = "." in world.leader
        for name, letter in (("vote", "a"), ("stop", ".")):
            if letter not in world.leader and (not has_stopped or way == "votes-again"):
                chain = world.leader + letter
                yield name, world._replace(leader=chain, made=world.made | {chain})
        for chain in world.made:
            if all(it.startswith(chain) or chain.startswith(it) for it in world.cleared):
                yield f"clear {chain}", world._replace(cleared=world.cleared | {chain})
        needed = world.leader.partition(".")[0] + ("" if way == "no-further-pledge" else ".")
        if has_stopped and needed in world.cleared | {""}:
            yield "log the farewell", world._replace(logged=world.leader)
        if world.snapshot is not None:
            yield "snapshot", world._replace(snapshot=world.leader)
            yield "resume", world._replace(leader=world.snapshot, snapshot=None)

    def lacks_a_vote(world: Farewell) -> bool:
        is_sold = any("a" in it for it in world.cleared)
        return is_sold and world.logged is not None and "a" not in world.logged

    return explore(Farewell(), steps, lacks_a_vote)


class Stamps(NamedTuple):
    logs: tuple[int, ...]
    issued: int = 0
    is_resumed: bool = False
    sale: int = 0
    is_missed: bool = False


def stamps(size: int, way: str) -> str:
    """Member 0 leads the catalog. The snapshot is of the start, which forgets the most."""

    def steps(world: Stamps) -> Iterator[tuple[str, Stamps]]:
        if not world.is_resumed:
            yield "resume", world._replace(logs=(0, *world.logs[1:]), issued=0, is_resumed=True)
        stamp = world.issued + 1
        after = world._replace(issued=stamp)
        for members in majorities(size) if stamp < 4 else ():
            if way != "logs-not-heeded" and any(world.logs[it] >= stamp for it in members):
                yield "ask again", after
                continue
            logs = tuple(stamp if it in members else own for it, own in enumerate(world.logs))
            is_missed = stamp <= world.sale
            yield f"{sorted(members)} confirm a read", after._replace(is_missed=is_missed)
            yield f"{sorted(members)} log a sale", after._replace(logs=logs, sale=stamp)

    return explore(Stamps((0,) * size), steps, lambda world: world.is_missed)


class Lives(NamedTuple):
    life: int = 0
    # Whoever has heard from the first life since the snapshot says nothing to the second.
    witnesses: frozenset[int] = frozenset()
    done: frozenset[str] = frozenset()
    is_decided: bool = False


def two_lives(size: int, first: str, second: str, *, needs_a_majority: bool) -> str:
    """Member 0 may help to do only one of two things, and the second takes a majority."""

    def steps(world: Lives) -> Iterator[tuple[str, Lives]]:
        if world.life == 0:
            yield "resume", world._replace(life=1, is_decided=False)
        helpers = [it - {0} for it in majorities(size) if 0 in it]
        choices = [(first, it) for it in (helpers if needs_a_majority else [frozenset()])]
        for deed, others in choices + [(second, it) for it in helpers]:
            if not world.is_decided and not others & world.witnesses:
                after = Lives(world.life, others, world.done | {deed}, is_decided=True)
                yield f"{deed} with {sorted(others)}", after

    return explore(Lives(), steps, lambda world: len(world.done) > 1)


def aborts(size: int, way: str) -> str:
    return two_lives(size, "free the seat", "commit", needs_a_majority=way != "sent-at-once")


def repeats(size: int, way: str) -> str:
    return two_lives(size, "stamp a read", "stamp another", needs_a_majority=way != "sent-at-once")


def log(size: int, _way: str) -> str:
    return two_lives(size, "commit", "elect a leader without it", needs_a_majority=True)


SOUND = [
    (votes, 3, "as-built"),
    (votes, 4, "as-built"),
    (votes, 5, "as-built"),
    (votes, 4, "one-notary-forgets"),
    (farewells, 3, "as-built"),
    *((model, size, "as-built") for model in (stamps, repeats, aborts, log) for size in (4, 6)),
]
UNSOUND = [
    (votes, 4, "asked-beside-the-vote"),
    (votes, 4, "doubts-ignored"),
    (votes, 3, "only-the-doubts-are-shown"),
    (votes, 3, "one-notary-forgets"),
    (farewells, 3, "no-further-pledge"),
    (farewells, 3, "votes-again"),
    (stamps, 6, "logs-not-heeded"),
    (aborts, 6, "sent-at-once"),
    (repeats, 6, "sent-at-once"),
    *((model, size, "as-built") for model in (stamps, repeats, aborts, log) for size in (3, 5)),
]

if __name__ == "__main__":
    for model, size, design in SOUND + UNSOUND:
        verdict = model(size, design)
        print(f"{model.__name__} of {size} {design}: {verdict}")
        if verdict.startswith("holds") != ((model, size, design) in SOUND):
            sys.exit("That is not the expected verdict.")
