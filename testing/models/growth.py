"""Two models of adding a decision group. Change them first.

The rules are in `crates/protocol/src/growth.rs`. Neither model has a clock: a proposed date is any.

`homes` follows ids that the new group would have after the switch. None may get an outcome from
both groups. The old group's leaders come and go, each with any layout so far, and the group may go
back to any earlier disk. The shard's tally then halts it if it has forgotten an outcome, and the
shard's layout holds it up if that has a date. The shard is taken to have the latest layout.

`feeds` follows a shard's successor, which may lack the layout. It must not take over, or refound
the shard, without a commit that the new group has made or will make on its predecessor's vote.

    python3 testing/models/growth.py
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore

DATES = (1, 2)
MOST_LAYOUTS = 5
NEVER = 9


class Layout(NamedTuple):
    stage: str
    date: int = NEVER


class Homes(NamedTuple):
    layouts: tuple[Layout, ...] = (Layout("joined"),)
    # Of the old group: its leader's layout and ids, and what its log has.
    layout: int = 0
    pending: frozenset[int] = frozenset()
    ratified: int = 0
    old: frozenset[int] = frozenset()
    # Each answer is a proposal and the latest id. Any may come late.
    answers: frozenset[tuple[int, int]] = frozenset()
    new: frozenset[int] = frozenset()
    has_rebooted: bool = False


def homes(way: str) -> str:
    def catalog(it: Homes) -> Iterator[tuple[str, Homes]]:
        version, now = len(it.layouts) - 1, it.layouts[-1]
        later = []
        if now.stage != "switched" and len(it.layouts) < MOST_LAYOUTS - 1:
            later += [Layout("proposed", date) for date in DATES]
        if now.stage == "proposed" and len(it.layouts) < MOST_LAYOUTS - 1:
            later.append(Layout("joined"))
        for proposal, latest in it.answers if now.stage == "proposed" else ():
            if (proposal == version or way == "any-answer-counts") and latest < now.date:
                later.append(Layout("switched", now.date))
        for layout in later:
            yield f"the catalog logs {layout}", it._replace(layouts=(*it.layouts, layout))

    def steps(it: Homes) -> Iterator[tuple[str, Homes]]:
        yield from catalog(it)
        version, own = len(it.layouts) - 1, it.layouts[it.layout]
        for layout in range(version + 1):
            leader = it._replace(layout=layout, pending=frozenset())
            yield f"a leader is elected with layout {layout}", leader
            if layout > it.layout:
                yield f"it takes up layout {layout}", it._replace(layout=layout)
            # A forgotten outcome would halt the group, so only the rest of the log can go.
            for ratified in range(it.ratified):
                yield "it is on old disks", leader._replace(ratified=ratified, has_rebooted=True)
        for date in DATES if it.layouts[-1].stage == "switched" else ():
            if date >= it.layouts[-1].date:
                yield f"the new group decides {date}", it._replace(new=it.new | {date})
        for date in it.pending:
            decided = it._replace(pending=it.pending - {date}, old=it.old | {date})
            yield f"the old group decides {date}", decided
        if it.has_rebooted:
            stage = it.layouts[-1].stage
            if stage == "joined" or it.layout == version or way == f"roll-call-overlooks-{stage}":
                is_logged = own.stage != "joined" and way != "proposal-is-not-logged-again"
                ratified = max(it.ratified, it.layout if is_logged else 0)
                yield "the roll call ends", it._replace(has_rebooted=False, ratified=ratified)
            return
        if it.layout < it.ratified and way != "any-layout-will-do":
            return
        for date in DATES:
            if date < own.date or (own.stage, way) == ("proposed", "proposal-stops-no-id"):
                yield f"it takes on {date}", it._replace(pending=it.pending | {date})
        if own.stage == "proposed":
            yield "it logs the proposal", it._replace(ratified=it.layout)
            if it.ratified >= it.layout or way == "answer-before-the-log":
                ids = it.old if way == "pending-ids-overlooked" else it.old | it.pending
                answer = (it.layout, max(ids, default=0))
                yield "it answers", it._replace(answers=it.answers | {answer})

    return explore(Homes(), steps, lambda it: bool(it.old & it.new))


class Feeds(NamedTuple):
    # Whether the successor refounds the shard, for which it does not ask the catalog.
    founds: bool | None = None
    stage: str = "forming"
    fenced: frozenset[str] = frozenset()
    old_has_ratified: bool = False
    # Whether the catalog's leader has the fence for the new group, and has the old group's answer.
    dowry: bool = False
    has_asked_old: bool = False
    new_has_ratified: bool = False
    # Each answer to the successor, and whether it names the new group.
    pages: frozenset[tuple[str, bool]] = frozenset()
    knows: bool = False
    read: frozenset[str] = frozenset()
    serves: bool = False
    committed: bool = False


def feeds(way: str) -> str:
    def growth(it: Feeds) -> Iterator[tuple[str, Feeds]]:
        if it.stage == "forming":
            yield "the group joins", it._replace(stage="joined")
        elif it.stage == "joined":
            dowry = "catalog" in it.fenced and way != "no-fences-from-the-catalog"
            yield "a date is proposed", it._replace(stage="proposed", dowry=dowry)
        elif it.stage == "proposed":
            yield "the old group ratifies", it._replace(old_has_ratified=True)
            if it.old_has_ratified and not it.has_asked_old:
                dowry = it.dowry or ("old" in it.fenced and way != "no-fences-from-old-groups")
                yield "it answers", it._replace(has_asked_old=True, dowry=dowry)
            if it.has_asked_old or way == "new-group-ratifies-first":
                fenced = it.fenced | {"new"} if it.dowry else it.fenced
                yield "the new group ratifies", it._replace(new_has_ratified=True, fenced=fenced)
            if it.has_asked_old and it.new_has_ratified:
                yield "the catalog switches", it._replace(stage="switched")
        elif "new" not in it.fenced:
            yield "the new group commits on the predecessor's vote", it._replace(committed=True)

    def steps(it: Feeds) -> Iterator[tuple[str, Feeds]]:
        if it.founds is None:
            yield "it refounds", it._replace(founds=True)
            yield "it takes over", it._replace(founds=False)
            return
        yield from growth(it)
        if it.stage != "forming":
            yield "the successor gets the layout", it._replace(knows=True)
        if it.serves:
            return
        # A takeover may have parked the old group.
        needed = {"old"} if it.founds else {"catalog"}
        asked = needed | {"new"} if it.knows else needed
        for group in asked:
            # A replica may have the oldest layout that its log allows.
            names = it.old_has_ratified if group == "old" else it.stage != "forming"
            page = (group, names and way != "answers-name-no-group")
            answered = it._replace(fenced=it.fenced | {group}, pages=it.pages | {page})
            yield f"{group} logs the fence and answers", answered
        for group, names in it.pages:
            if it.knows or not names:
                yield f"it reads the answer of {group}", it._replace(read=it.read | {group})
        if it.read >= (needed if way == "takeover-keeps-its-groups" else asked):
            yield "it serves", it._replace(serves=True)

    return explore(Feeds(), steps, lambda it: it.serves and it.committed and "new" not in it.read)


MISTAKES = {
    homes: [
        "any-answer-counts",
        "any-layout-will-do",
        "answer-before-the-log",
        "pending-ids-overlooked",
        "proposal-is-not-logged-again",
        "proposal-stops-no-id",
        "roll-call-overlooks-proposed",
        "roll-call-overlooks-switched",
    ],
    feeds: [
        "answers-name-no-group",
        "new-group-ratifies-first",
        "no-fences-from-old-groups",
        "no-fences-from-the-catalog",
        "takeover-keeps-its-groups",
    ],
}

if __name__ == "__main__":
    for model, mistakes in MISTAKES.items():
        for design in ["as-built", *mistakes]:
            verdict = model(design)
            print(f"{model.__name__}, {design}: {verdict}")
            if verdict.startswith("holds") == (design in mistakes):
                sys.exit("That is not the expected verdict.")
