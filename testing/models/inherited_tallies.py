"""A model of how tallies outlast a split (`crates/participant/src/succession`). Change it first.

`succession.py` has the rest of a split. Here the parent logs and acknowledges tallies, its leader
seals it, and the heir logs the last parcel. The parent may elect a leader that has heard of the
split and not of the seal, and whose fence cancels the try. The heir must end up with every tally
that was acknowledged.

    python3 testing/models/inherited_tallies.py
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore

TALLIES = 2


class World(NamedTuple):
    logged: int = 0
    acknowledged: int = 0
    is_sealed: bool = False
    is_taking_over: bool = False
    is_fenced: bool = False
    parcels: frozenset[int] = frozenset()
    heir: int | None = None
    is_replaced: bool = False


def check(way: str) -> str:
    def steps(it: World) -> Iterator[tuple[str, World]]:
        if it.logged < TALLIES:
            yield "log", it._replace(logged=it.logged + 1)
        if (not it.is_sealed or way == "sealed-parent-acknowledges") and (
            not it.is_taking_over or way == "parent-acknowledges-in-its-takeover"
        ):
            yield "acknowledge", it._replace(acknowledged=it.logged)
        if it.is_taking_over and not it.is_replaced:
            yield "fence", it._replace(is_taking_over=False, is_fenced=True)
        if not it.is_taking_over and not it.is_fenced:
            yield "elect", it._replace(is_sealed=False, is_taking_over=True)
            parcel = 0 if way == "parcel-has-none" else it.logged
            yield "seal", it._replace(is_sealed=True, parcels=it.parcels | {parcel})
        for parcel in it.parcels if it.heir is None else ():
            yield f"the heir logs {parcel}", it._replace(heir=parcel)
        if it.heir is not None and not it.is_fenced:
            yield "commit", it._replace(is_replaced=True)

    return explore(World(), steps, lambda it: it.is_replaced and it.acknowledged > (it.heir or 0))


MISTAKES = ["parcel-has-none", "sealed-parent-acknowledges", "parent-acknowledges-in-its-takeover"]

if __name__ == "__main__":
    for design in ["as-built", *MISTAKES]:
        verdict = check(design)
        print(f"{design}: {verdict}")
        if verdict.startswith("holds") == (design in MISTAKES):
            sys.exit("That is not the expected verdict.")
