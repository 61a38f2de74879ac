"""One replica's log under crashes, power cuts, rollbacks and a disk that harms a synced frame.

It models crates/replica/src/replica/persist.rs and crates/storage/src/log.rs. A start must
never take a log for whole if a frame is missing from it on whose word something was promised. In
each outage the disk may harm any one write, or any run of them if that leaves a trace.

Run it with `python3 testing/models/sealing.py`. It fails unless just the sound design holds.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore

MOST_FRAMES = 6


class Frame(NamedTuple):
    has_news: bool  # An entry, a vote or a generation.
    is_marked: bool  # It is from after the upgrade, so no earlier build has relied on it.
    is_doubled: bool = False  # It has two intact copies.


class Log(NamedTuple):
    frames: tuple[Frame, ...] = ()
    writing: Frame | None = None
    promised: int = 0  # So many frames are relied on.
    build: str = "old"  # Or "new", or "none" while no process runs.
    is_finished: bool = False  # The upgrade.
    ending: str = "clean"  # Or "torn", as any damage may look.
    found: int = 0  # How many frames the start found.
    may_harm: bool = True  # Not again until a frame has been synced.
    is_fooled: bool = False


def running(log: Log, design: str) -> Iterator[tuple[str, Log]]:
    synced, is_new = len(log.frames), log.build == "new"
    if log.writing:
        yield "sync", log._replace(frames=(*log.frames, log.writing), writing=None, may_harm=True)
    elif synced < MOST_FRAMES:
        is_marked = is_new and log.is_finished
        yield "write news", log._replace(writing=Frame(True, is_marked))
        if is_marked:
            yield "write news twice", log._replace(writing=Frame(True, is_marked, is_doubled=True))
        yield "write a seal", log._replace(writing=Frame(False, is_marked))
    waits = is_new and design != "no-seal"
    if design == "start-trusts-its-last-frame" and synced == log.found:
        waits = False
    if synced > log.found and log.frames[-1].is_doubled:
        waits = False
    for number in range(log.promised + 1, synced + 1 - waits):
        if log.frames[number - 1].has_news:
            yield f"promise {number}", log._replace(promised=number)
    if is_new:
        yield "finish the upgrade", log._replace(is_finished=True)
    stopped = log._replace(build="none", writing=None)
    yield "stop", stopped
    if log.writing:
        yield "tear", stopped._replace(ending="torn")
    if log.writing and log.writing.is_doubled:
        half = log.writing._replace(is_doubled=False)
        yield "tear one copy", stopped._replace(frames=(*log.frames, half), ending="torn")


def stopped(log: Log, design: str) -> Iterator[tuple[str, Log]]:
    # Harm in mid-log leaves a gap, which every build takes for a lost disk.
    is_doubled = bool(log.frames) and log.frames[-1].is_doubled
    if is_doubled and log.may_harm:
        half = log.frames[-1]._replace(is_doubled=False)
        yield "lose one copy", log._replace(frames=(*log.frames[:-1], half), may_harm=False)
    for count in range(1, len(log.frames) + 1 if log.may_harm else 0):
        is_silent = (count == 1 and not is_doubled) or design == "two-frames-vanish"
        for ending in ["torn", "clean"] if is_silent else ["torn"]:
            # Nothing can help a log that an earlier build wrote last, if its frame just vanishes.
            if ending != "clean" or log.frames[-1].is_marked:
                harmed = log._replace(frames=log.frames[:-count], ending=ending, may_harm=False)
                yield f"lose {count}, which looks {ending}", harmed
    if log.ending == "clean" or design == "a-tear-is-harmless":
        found = len(log.frames)
        started = log._replace(ending="clean", found=found, is_fooled=found < log.promised)
        yield "start", started._replace(build="new")
        if not log.is_finished and log.ending == "clean":
            yield "roll back", started._replace(build="old")


def model(design: str) -> str:
    def steps(log: Log) -> Iterator[tuple[str, Log]]:
        return (stopped if log.build == "none" else running)(log, design)

    return explore(Log(), steps, lambda log: log.is_fooled)


UNSOUND = [
    "no-seal",
    "start-trusts-its-last-frame",
    "a-tear-is-harmless",
    "two-frames-vanish",
]

if __name__ == "__main__":
    for design in ["as-built", *UNSOUND]:
        verdict = model(design)
        print(f"{design}: {verdict}")
        if verdict.startswith("holds") != (design == "as-built"):
            sys.exit("That is not the expected verdict.")
