"""Whether a catalog serves from a log that has missed a vouch, under each rule that was weighed.

W is away while M's disk is copied and vouched for. The copy and A make the true history. Then A
dies, and M's first machine forms a majority with W, from the log that they had before. Nothing in
the group shows that. One node outside it remembers the latest term in which a catalog has served.
`journal/bugs/forgotten-witness-outlasts-a-vouch.md` discusses the verdicts.

    python3 testing/models/vouched_catalog.py
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore


class State(NamedTuple):
    # The terms in the log of the majority that runs, of which the last is its leader's.
    log: tuple[int, ...] = (1,)
    # The log that M's first machine and W have, from the vouch until they return.
    left_behind: tuple[int, ...] = ()
    is_stale: bool = False
    elections: int = 0
    # "asks", "contradicted" or "serves".
    leader: str = "serves"
    # The true history has served since the vouch, and the stale one has not made up for that.
    owes: bool = False
    remembered: int = 1
    # The term of a shard's newest commit.
    committed: int = 1


class Rules(NamedTuple):
    asks: bool = True
    # The vouch leaves too few members in use, so the catalog skips terms as after a reboot.
    skips: int = 4
    elections: int = 3
    # Otherwise only a term from its own on contradicts a leader.
    judges_by_log: bool = True
    # The node remembers the term of any leader that asks.
    remembers_askers: bool = False
    # The node may be silent for all of the roll call.
    may_be_silent: bool = False
    may_forget: bool = False
    # That shard refuses a read of an earlier term.
    refuses_reads: bool = False
    is_reminded: bool = True

    def contradicts(self, log: tuple[int, ...], term: int) -> bool:
        return term >= log[-1] or self.judges_by_log and term > log[0] and term not in log

    def steps(self, it: State) -> Iterator[tuple[str, State]]:
        def elected(state: State, step: int) -> State:
            return state._replace(log=(*state.log, state.log[-1] + step), leader="asks")

        if it.elections < self.elections:
            counted = it._replace(elections=it.elections + 1)
            yield "an election", elected(counted, 1)
            if it.remembered > it.log[-1] and self.is_reminded:
                beyond = it.remembered + 1 - it.log[-1]
                yield "a coordinator reminds it of a timestamp", elected(counted, beyond)
        if not it.left_behind and not it.is_stale:
            copied = it._replace(left_behind=it.log)
            yield "the copy is vouched for", elected(copied, self.skips + 1)
        if it.left_behind:
            returned = it._replace(log=it.left_behind, left_behind=(), is_stale=True)
            yield "A dies, and the first machine returns", elected(returned, 1)
        if self.may_forget:
            yield "the node forgets", it._replace(remembered=0)

        term = it.log[-1]
        told = it._replace(remembered=max(it.remembered, term))
        serving = told._replace(leader="serves", owes=it.owes or bool(it.left_behind))
        if it.left_behind and self.refuses_reads:
            serving = serving._replace(committed=term)
        if it.leader == "asks" and (self.may_be_silent or not self.asks):
            yield "it serves unanswered", serving
        if it.leader == "asks" and self.asks:
            if self.contradicts(it.log, it.remembered):
                asked = told if self.remembers_askers else it
                yield "it is contradicted", asked._replace(leader="contradicted")
            else:
                yield "it is answered, and serves", serving
        if it.leader == "contradicted":
            # The node's word is all that these steps use, so they hold if no group answers in time.
            beyond = max(1, it.remembered + 1 - term)
            repaired = elected(it._replace(owes=False), beyond)
            if it.remembered >= term:
                yield "every decision group answers, and it moves on", repaired
            else:
                yield "every decision group answers", serving._replace(owes=False)

    def check(self) -> str:
        def misses_a_commit(it: State) -> bool:
            is_refused = it.log[-1] < it.committed
            return it.is_stale and it.owes and it.leader == "serves" and not is_refused

        return explore(State(), self.steps, misses_a_commit)


HOLDS = [
    (Rules(), True),
    (Rules(asks=False), False),
    (Rules(skips=0), False),
    (Rules(judges_by_log=False), False),
    (Rules(remembers_askers=True), False),
    (Rules(elections=5), False),
    (Rules(may_be_silent=True), False),
    (Rules(may_forget=True), False),
    (Rules(may_be_silent=True, may_forget=True, refuses_reads=True, is_reminded=False), True),
    # A limit: the old log gets as far as the commit's term before any node contradicts it.
    (Rules(may_be_silent=True, refuses_reads=True), False),
]

if __name__ == "__main__":
    for rules, holds in HOLDS:
        verdict = rules.check()
        print(f"{rules}: {verdict}")
        if verdict.startswith("holds") != holds:
            sys.exit("That is not the expected verdict.")
