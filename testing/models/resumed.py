"""A machine is snapshotted between any two steps, and later resumed. No peer's receipt exposes it.

`hypervisor` models the rule in crates/node/src/hypervisor.rs: any node that may promise a thing
only once, with its disk, its witness and its restarts. `echo` models designs that were not built:
a shard's leader with no such help, whose votes a follower must echo.

Run it with `python3 testing/models/resumed.py`. It fails unless just the sound designs hold.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore

BUYERS = ("ann", "eve")


class Machine(NamedTuple):
    disk: str | None
    witness: int | None
    at: int = 0
    known: int | None = None
    is_sound: bool = False
    asked: str | None = None
    is_told: bool = False


class World(NamedTuple):
    machine: Machine
    snapshot: Machine | None = None
    generation: int = 0
    promised: frozenset[str | None] = frozenset()
    restarts: int = 0


def hypervisor(bug: str) -> str:
    start = ["read the id", "read the witness"]
    if bug == "id-read-after-the-witness":
        start.reverse()
    turn = ["receive", "sync", "send"]
    early = {"check-before-the-inputs": 0, "check-before-the-disk-answers": 1}
    turn.insert(early.get(bug, 2), "check")
    program = [*start, "rejoin", *turn]

    def steps(world: World) -> Iterator[tuple[str, World]]:
        def having(machine: Machine) -> World:
            return world._replace(machine=machine)

        it, step = world.machine, program[world.machine.at]
        fresh = Machine(it.disk, it.witness)
        on = it._replace(at=3 if step == "send" else it.at + 1)
        has_changed = it.known != world.generation
        if step == "read the id":
            yield step, having(on._replace(known=world.generation))
        elif step == "read the witness":
            matches = it.witness == (world.generation if it.known is None else it.known)
            yield step, having(on._replace(is_sound=matches or bug == "witness-without-the-id"))
        elif step == "rejoin" and it.is_sound:
            yield "trust the disk", having(on)
        elif step == "rejoin":
            # Whatever it might have promised counts as spent.
            yield step, having(on._replace(disk="spent", witness=it.known, is_sound=True))
        elif step == "receive":
            for buyer in BUYERS:
                asked = buyer if it.disk in (None, buyer) else None
                yield f"receive {buyer}", having(on._replace(asked=asked))
        elif step == "check":
            exits = it.is_told if bug == "told-by-an-event" else has_changed
            yield ("exit", having(fresh)) if exits else (step, having(on))
        elif step == "sync":
            yield step, having(on._replace(disk=it.asked or it.disk))
        elif step == "send":
            promised = world.promised | {it.asked} - {None}
            yield step, having(on._replace(asked=None))._replace(promised=promised)

        if it.is_sound and it.known is not None:
            witness = world.generation if bug == "witness-reads-the-id-again" else it.known
            yield "a disk thread writes the witness", having(it._replace(witness=witness))
            yield "the event comes", having(it._replace(is_told=has_changed))
        if world.restarts < 2:
            yield "restart", having(fresh)._replace(restarts=world.restarts + 1)
        yield "snapshot", world._replace(snapshot=it)
        if world.snapshot and world.generation < 2:
            generation = world.generation + (bug != "silent-hypervisor")
            yield "resume", having(world.snapshot)._replace(generation=generation)

    return explore(World(Machine(None, 0)), steps, lambda world: len(world.promised) > 1)


class Leader(NamedTuple):
    term: int
    follower: int
    held: str


Heard = tuple[tuple[int, str] | None, ...]


class Shard(NamedTuple):
    leader: Leader
    snapshot: Leader | None
    heard: Heard = ((1, ""), (1, ""))
    fence: int = 1
    votes: frozenset[Leader] = frozenset()
    echoed: frozenset[Leader] = frozenset()
    logged: frozenset[Leader] = frozenset()
    sold: frozenset[str] = frozenset()


def echo(way: str) -> str:
    def steps(shard: Shard) -> Iterator[tuple[str, Shard]]:
        def hearing(follower: int, heard: tuple[int, str] | None) -> Shard:
            both = (shard.heard[0], heard) if follower else (heard, shard.heard[1])
            return shard._replace(heard=both)

        me = shard.leader
        for buyer in () if me.held else BUYERS:
            vote = me._replace(held=buyer)
            yield f"vote for {buyer}", shard._replace(leader=vote, votes=shard.votes | {vote})
        for vote in sorted(shard.votes):
            for it in (0, 1) if way == "any-follower" else (vote.follower,):
                if shard.heard[it] in ((vote.term, ""), (vote.term, vote.held)):
                    after = hearing(it, (vote.term, vote.held))
                    yield f"{it} echoes {vote.held}", after._replace(echoed=shard.echoed | {vote})
            is_echoed = vote in shard.echoed
            if vote.term == shard.fence and (is_echoed or way == "beside-the-replication"):
                yield f"log {vote.held}", shard._replace(logged=shard.logged | {vote})
            if vote in shard.logged:
                who = "the leader" if is_echoed else "a new decision leader, with only the log,"
                yield f"{who} tells {vote.held}", shard._replace(sold=shard.sold | {vote.held})
        for it in (0, 1):
            goes_on = way == "follower-goes-on-after-a-restart"
            yield f"{it} restarts", hearing(it, (me.term, "") if goes_on else None)
            if way == "follower-changed-without-a-takeover" and shard.heard[it] == (me.term, ""):
                after = hearing(it, (me.term, me.held))
                yield f"change to {it}", after._replace(leader=me._replace(follower=it))
            if shard.fence < 3:
                term, held = shard.fence + 1, min((vote.held for vote in shard.logged), default="")
                after = shard._replace(fence=term, heard=((term, ""), (term, "")))
                yield f"take over with {it}", after._replace(leader=Leader(term, it, held))
        if shard.snapshot:
            yield "snapshot", shard._replace(snapshot=me)
            yield "resume", shard._replace(leader=shard.snapshot, snapshot=None)

    first = Leader(1, 0, "")
    return explore(Shard(first, first), steps, lambda shard: len(shard.sold) > 1)


SOUND = [(hypervisor, "as-built"), (echo, "one-follower-for-each-takeover")]
UNSOUND = [
    (hypervisor, "check-before-the-inputs"),
    (hypervisor, "check-before-the-disk-answers"),
    (hypervisor, "told-by-an-event"),
    (hypervisor, "witness-without-the-id"),
    (hypervisor, "witness-reads-the-id-again"),
    (hypervisor, "id-read-after-the-witness"),
    (hypervisor, "silent-hypervisor"),
    (echo, "any-follower"),
    (echo, "follower-changed-without-a-takeover"),
    (echo, "follower-goes-on-after-a-restart"),
    (echo, "beside-the-replication"),
]

if __name__ == "__main__":
    for model, design in SOUND + UNSOUND:
        verdict = model(design)
        print(f"{model.__name__} {design}: {verdict}")
        if verdict.startswith("holds") != ((model, design) in SOUND):
            sys.exit("That is not the expected verdict.")
