"""Small searches for three rules that were weighed for machines that go back in time.

Each lists every history of a few steps. Where two of them leave the nodes alike and need
different deeds, no rule that goes by that evidence is right.

    python3 testing/models/remainders.py
"""

import sys
from collections.abc import Hashable, Iterator
from itertools import product

# What the nodes hold, what they must do, and how it came about.
History = tuple[Hashable, str, str]


def refuted_voters(
    size: int, *, author_counts: bool = False, any_word_counts: bool = False, old_disks: int = 0
) -> Iterator[History]:
    """A candidate counts a vote from the other life if half of the group has its own entry.

    A follower has "a" or "b" on its disk, or neither. Or it is "c": it said that it had "a",
    crashed before the sync, and then took "b". Only its answer to the candidate waits for the disk.
    So many of those with "a" may have acknowledged "b" first, and then come back on old disks.
    """
    for *followers, author in product("abc-", repeat=size):
        holders = followers.count("a") + (author_counts and author == "a")
        holders += followers.count("c") * any_word_counts
        if size - holders <= size // 2:
            is_told = followers.count("b") + followers.count("c") + old_disks + 1 > size // 2
            yield "half", "wait" if is_told else "elect", "".join([*followers, author])


def marks(*, in_the_log: bool) -> Iterator[History]:
    """A replica returns with entry 1, whose checksum the others have dropped. It has heard of
    its own mark there. Does it show a fork if they have not?"""
    for fault in ("none", "the leader dies before the others hear the mark", "they are resumed"):
        is_forked = fault == "they are resumed"
        for is_replicated in (False, True) if in_the_log else (True,):
            if not (in_the_log and is_replicated and "dies" in fault):
                evidence = (is_replicated, fault == "none")
                yield evidence, "stop" if is_forked else "go on", f"{fault}, {is_replicated=}"


def added_store(*, clients_restart: bool) -> Iterator[History]:
    """With a `resolve`, a client sends the latest layout that it has seen."""
    for is_sold, has_restarted in product((False, True), {False, clients_restart}):
        shows_the_store = is_sold and not has_restarted
        yield shows_the_store, "wait" if is_sold else "abort", f"{is_sold=}, {has_restarted=}"


def judge(histories: Iterator[History]) -> str:
    first: dict[Hashable, tuple[str, str]] = {}
    for evidence, deed, story in histories:
        other_deed, other_story = first.setdefault(evidence, (deed, story))
        if deed != other_deed:
            return f"BROKEN: {other_deed} if {other_story}; {deed} if {story}"
    return "holds"


HOLDS = [
    *((f"voters of {size}", refuted_voters(size), True) for size in (3, 5, 6, 8)),
    ("voters, with the author", refuted_voters(6, author_counts=True), False),
    ("voters, by any word", refuted_voters(6, any_word_counts=True), False),
    ("voters, with an old disk", refuted_voters(6, old_disks=1), False),
    ("marks in messages", marks(in_the_log=False), False),
    ("marks in the log", marks(in_the_log=True), False),
    ("clients that remember", added_store(clients_restart=False), True),
    ("clients that restart", added_store(clients_restart=True), False),
]

if __name__ == "__main__":
    for name, model, holds in HOLDS:
        verdict = judge(model)
        print(f"{name}: {verdict}")
        if (verdict == "holds") != holds:
            sys.exit("That is not the expected verdict.")
