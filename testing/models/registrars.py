"""A model of where a timer's registrar may be (`crates/model/src/layout/registrars.rs`).

One name is set twice. Each timer, and each cancellation, touches the seats and perhaps one more
store. A design says which registrars each of them needs. The seats' team may lie, and then
votes for anything. No timer that touches another store may both fire and be cancelled, and
without lies a pending timer can always be cancelled.

    python3 testing/models/registrars.py
"""

import sys
from collections.abc import Iterator, Mapping
from itertools import product
from typing import NamedTuple

from explore import explore

SEATS, ORDERS, PAYMENTS = STORES = "seats", "orders", "payments"
TIMERS = 2
ENDED = -1

# By the store that a transaction touches, the stores whose registrars it needs.
Needs = Mapping[str, tuple[str, ...]]


class Design(NamedTuple):
    timers: Needs
    cancellations: Needs
    after_a_restore: Needs | None = None


class World(NamedTuple):
    is_lying: bool = False
    is_restored: bool = False
    timers: tuple[str, ...] = ()
    # By store: the number of the pending timer, ENDED, or no row.
    rows: tuple[int | None, ...] = (None,) * len(STORES)
    fired: frozenset[int] = frozenset()
    cancelled: frozenset[int] = frozenset()

    def is_pending(self, timer: int) -> bool:
        return timer >= 0 and timer not in self.fired | self.cancelled

    def honest_rows(self, stores: tuple[str, ...]) -> set[int | None]:
        honest = [it for it in stores if it != SEATS or not self.is_lying]
        return {self.rows[STORES.index(it)] for it in honest}

    def noting(self, stores: tuple[str, ...], row: int) -> "World":
        rows = zip(STORES, self.rows, strict=True)
        return self._replace(rows=tuple(row if store in stores else old for store, old in rows))


def check(design: Design) -> str:
    def needs(it: World, usual: Needs) -> Needs:
        return it.is_restored and design.after_a_restore or usual

    def steps(it: World) -> Iterator[tuple[str, World]]:
        timers, last = needs(it, design.timers), len(it.timers) - 1
        yield "the seats lie", it._replace(is_lying=True)
        yield "restore", it._replace(is_restored=True)
        for store, registrars in needs(it, design.cancellations).items():
            if (it.is_lying or it.is_pending(last)) and ENDED not in it.honest_rows(registrars):
                after = it._replace(cancelled=it.cancelled | {last})
                yield f"cancel with {store}", after.noting(registrars, ENDED)
        for store in (
            STORES if last + 1 < TIMERS and (it.is_lying or not it.is_pending(last)) else ()
        ):
            after = it._replace(timers=(*it.timers, store))
            yield f"set with {store}", after.noting(timers[store], last + 1)
        for timer, store in enumerate(it.timers):
            has_pledges = timer not in it.fired and it.is_lying or it.is_pending(timer)
            if has_pledges and it.honest_rows(timers[store]) <= {timer, None}:
                after = it._replace(fired=it.fired | {timer})
                yield f"fire {timer}", after.noting(timers[store], ENDED)

    def is_broken(it: World) -> bool:
        ends_twice = any(it.timers[timer] != SEATS for timer in it.fired & it.cancelled)
        is_refused = any(
            ENDED in it.honest_rows(r) for r in needs(it, design.cancellations).values()
        )
        return ends_twice or is_refused and not it.is_lying and it.is_pending(len(it.timers) - 1)

    return explore(World(), steps, is_broken)


def always(store: str) -> Needs:
    return dict.fromkeys(STORES, (store,))


def independent_designs() -> Iterator[Design]:
    """All in which a hold with an order needs no payments, and one with a payment no orders."""
    choices = [(), (ORDERS,), (PAYMENTS,), (ORDERS, PAYMENTS)], [(), (ORDERS,)], [(), (PAYMENTS,)]
    rules = [dict(zip(STORES, it, strict=True)) for it in product(*choices)]
    return (Design(*it) for it in product(rules, rules))


OWN = {it: (it,) for it in STORES}
SOUND = {
    "as-built": Design(always(ORDERS), always(ORDERS)),
    "upgraded": Design(always(PAYMENTS), always(PAYMENTS)),
}
MISTAKES = {
    "another-shard-of-its-own-store": Design(always(SEATS), always(SEATS)),
    "seats-alone-are-not-registered": Design({**always(PAYMENTS), SEATS: ()}, always(PAYMENTS)),
    "wherever-it-goes-anyway": Design(OWN, OWN),
    "cancellations-go-everywhere": Design(OWN, dict.fromkeys(STORES, STORES)),
    "restore-moves-it": Design(always(PAYMENTS), always(PAYMENTS), always(ORDERS)),
}

if __name__ == "__main__":
    for name, design in (SOUND | MISTAKES).items():
        verdict = check(design)
        print(f"{name}: {verdict}")
        if verdict.startswith("holds") == (name in MISTAKES):
            sys.exit("That is not the expected verdict.")
    verdicts = [check(it).startswith("holds") for it in independent_designs()]
    print(f"independent of both stores: {sum(verdicts)} of {len(verdicts)} designs hold")
    sys.exit(any(verdicts))
