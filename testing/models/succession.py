"""Shards are split or merged: the parents are sealed, the heirs copy them, the catalog decides.

A seal is only in its leader's memory, and a node acts on any layout that there has been. Seals and
reports may arrive at any later time. The first try may be abandoned. One parent elects a second
leader, which knows of no seal, and its first goes on running. There is one decision group.
The catalog may begin again with new heirs, while the former ones go on reporting.

    python3 testing/models/succession.py
"""

from collections.abc import Iterator
from typing import NamedTuple, TypeVar

from explore import explore

T = TypeVar("T")
# The keys of each parent, and of each heir.
SCENES = {"split": ([{0, 1}], [{0}, {1}]), "merge": ([{0}, {1}], [{0, 1}])}
# The keys that each transaction writes.
TXNS = [{0, 1}, {0}]
TRIES = 2
RETIRED = 9
BUGS = (
    "seals-with-intents",
    "seals-before-its-takeover",
    "new-leader-ignores-the-seal",
    "unseals-on-a-timeout",
    "report-of-an-earlier-try-counts",
    "serves-before-the-decision",
    "decision-is-no-fence",
    "begins-again-after-the-decision",
    "former-heirs-report-counts",
)


class Leader(NamedTuple):
    commits: frozenset[int] = frozenset()
    held: frozenset[int] = frozenset()
    is_serving: bool = False
    # The try for which it is sealed, or zero.
    seal: int = 0


class Parent(NamedTuple):
    # In order of their terms.
    leaders: tuple[Leader, ...] = (Leader(is_serving=True),)
    feed: frozenset[int] = frozenset()
    fence: int = 0
    catalog_fence: int = 0


class Seal(NamedTuple):
    parent: int
    number: int
    term: int
    commits: frozenset[int]


class Heir(NamedTuple):
    seals: tuple[Seal | None, ...]
    report: tuple[Seal, ...] = ()
    own: frozenset[int] = frozenset()
    is_serving: bool = False


class State(NamedTuple):
    # For each undecided transaction, the term of each parent's vote.
    votes: tuple[tuple[int | None, ...] | None, ...]
    parents: tuple[Parent, ...]
    heirs: tuple[Heir, ...]
    seals: frozenset[Seal] = frozenset()
    number: int = 1
    is_committed: bool = False
    has_begun_again: bool = False
    has_dropped_commits: bool = False


Steps = Iterator[tuple[str, State]]


def put(items: tuple[T, ...], at: int, item: T) -> tuple[T, ...]:
    return (*items[:at], item, *items[at + 1 :])


class Model:
    def __init__(self, scene: str, bug: str) -> None:
        self.olds, self.news = SCENES[scene]
        self.bug = bug

    def steps(self, s: State) -> Steps:
        for p, parent in enumerate(s.parents):
            if p == 0 and len(parent.leaders) == 1:
                elected = parent._replace(leaders=(*parent.leaders, Leader()))
                yield f"parent {p} elects", s._replace(parents=put(s.parents, p, elected))
            for term in range(len(parent.leaders)):
                for name, after in self.leader(s, p, term):
                    yield f"leader {term} of parent {p} {name}", after
        for h in range(len(s.heirs)):
            for name, heir in self.heir(s, h):
                yield f"heir {h} {name}", s._replace(heirs=put(s.heirs, h, heir))
        yield from self.decision_group(s)
        yield from self.catalog(s)

    def leader(self, s: State, p: int, term: int) -> Steps:
        parent = s.parents[p]
        me = parent.leaders[term]

        def become(leader: Leader, of: Parent = parent) -> State:
            changed = of._replace(leaders=put(of.leaders, term, leader))
            return s._replace(parents=put(s.parents, p, changed))

        if parent.fence < term:
            yield "fences in the decision group", become(me, parent._replace(fence=term))
        if parent.catalog_fence < term:
            yield "fences in the catalog", become(me, parent._replace(catalog_fence=term))
        if not me.is_serving and parent.fence == parent.catalog_fence == term:
            yield "takes over", become(me._replace(commits=parent.feed, is_serving=True))
        for i, votes in enumerate(s.votes):
            is_free = me.is_serving and not me.seal and not me.held
            if is_free and votes and votes[p] is None and TXNS[i] & self.olds[p]:
                voted = become(me._replace(held=me.held | {i}))
                yield f"votes {i}", voted._replace(votes=put(s.votes, i, put(votes, p, term)))
            if i in me.held and not votes:
                commits = me.commits | {i} & parent.feed
                yield f"finishes {i}", become(me._replace(held=me.held - {i}, commits=commits))
        if me.seal < s.number:
            yield "stops voting", become(me._replace(seal=s.number))
        if me.seal < s.number or self.bug == "unseals-on-a-timeout":
            yield "votes again", become(me._replace(seal=0))
        is_ready = me.is_serving or self.bug == "seals-before-its-takeover"
        if me.seal and is_ready and (not me.held or self.bug == "seals-with-intents"):
            yield "seals", s._replace(seals=s.seals | {Seal(p, me.seal, term, me.commits)})

    def heir(self, s: State, h: int) -> Iterator[tuple[str, Heir]]:
        me = s.heirs[h]
        for seal in s.seals:
            last = me.seals[seal.parent]
            if not me.is_serving and (last is None or last.number < s.number):
                yield f"copies {seal.parent}", me._replace(seals=put(me.seals, seal.parent, seal))
        seals = tuple(seal for seal in me.seals if seal)
        if len(seals) == len(me.seals):
            yield "reports", me._replace(report=seals)
            has_feed = all(parent.fence == RETIRED for parent in s.parents)
            if has_feed or self.bug == "serves-before-the-decision":
                yield "takes over", me._replace(is_serving=True)

    def decision_group(self, s: State) -> Steps:
        if s.is_committed:
            retired = tuple(parent._replace(fence=RETIRED) for parent in s.parents)
            yield "the decision group retires the parents", s._replace(parents=retired)
        for i, votes in enumerate(s.votes):
            if not votes:
                continue
            decided = s._replace(votes=put(s.votes, i, None))
            yield f"abort {i}", decided
            parents, heirs = s.parents, s.heirs
            for p, (keys, vote) in enumerate(zip(self.olds, votes, strict=True)):
                if keys & TXNS[i]:
                    if vote is None or vote < parents[p].fence:
                        break
                    parents = put(parents, p, parents[p]._replace(feed=parents[p].feed | {i}))
            else:
                yield f"commit {i} at the parents", decided._replace(parents=parents)
            for h, keys in enumerate(self.news):
                if keys & TXNS[i]:
                    if not heirs[h].is_serving:
                        break
                    heirs = put(heirs, h, heirs[h]._replace(own=heirs[h].own | {i}))
            else:
                yield f"commit {i} at the heirs", decided._replace(heirs=heirs)

    def catalog(self, s: State) -> Steps:
        def counts(seal: Seal) -> bool:
            is_current = seal.number == s.number or self.bug == "report-of-an-earlier-try-counts"
            is_last = seal.term == s.parents[seal.parent].catalog_fence
            return is_current and (is_last or self.bug == "new-leader-ignores-the-seal")

        if not s.is_committed and s.number < TRIES:
            yield "the catalog abandons it", s._replace(number=s.number + 1)
        is_open = not s.is_committed or self.bug == "begins-again-after-the-decision"
        if is_open and not s.has_begun_again:
            keeps = self.bug == "former-heirs-report-counts"
            blank = (None,) * len(self.olds)
            heirs = tuple(Heir(blank, heir.report if keeps else ()) for heir in s.heirs)
            again = s._replace(heirs=heirs, number=TRIES, has_begun_again=True)
            has_commits = any(heir.own for heir in s.heirs)
            yield "the catalog begins again", again._replace(has_dropped_commits=has_commits)
        if all(heir.report and all(map(counts, heir.report)) for heir in s.heirs):
            retired = tuple(parent._replace(catalog_fence=RETIRED) for parent in s.parents)
            parents = s.parents if self.bug == "decision-is-no-fence" else retired
            yield "the catalog commits it", s._replace(is_committed=True, parents=parents)

    def is_broken(self, s: State) -> bool:
        """An heir lacks a commit, for which a real one halts. Or a parent answers a stale read."""
        if s.has_dropped_commits or s.is_committed and not all(all(it.seals) for it in s.heirs):
            return True
        for heir in (heir for heir in s.heirs if heir.is_serving):
            if any(seal and seal.commits != s.parents[seal.parent].feed for seal in heir.seals):
                return True
            for parent in s.parents:
                readers = parent.leaders[parent.catalog_fence :]
                if heir.own and any(leader.is_serving for leader in readers):
                    return True
        return False

    def start(self) -> State:
        blank = (None,) * len(self.olds)
        parents = (Parent(),) * len(self.olds)
        # With both transactions, a merge has too many states.
        votes = (blank,) * (len(TXNS) if len(self.olds) == 1 else 1)
        return State(votes, parents, (Heir(blank),) * len(self.news))


def main() -> None:
    for bug in (*BUGS, "design"):
        for scene in SCENES:
            model = Model(scene, bug)
            print(f"{scene}, {bug}: {explore(model.start(), model.steps, model.is_broken)}")


if __name__ == "__main__":
    main()
