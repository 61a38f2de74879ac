"""A coordinator bounds the date by its own clock, a slow one, and a right one that is heard late.

It may be paused at any time, and its monotonic clock may miss the pause. The later bound must never
be before the true date. This models crates/coordinator/src/shared/freshness.rs, second by second.

Run it with `python3 testing/models/readings.py`. It fails unless just the sound design holds.
"""

import sys
from collections.abc import Iterator
from typing import NamedTuple

from explore import explore

END, FORGET_AFTER = 6, 2


class Reading(NamedTuple):
    asked: int
    date: int


class World(NamedTuple):
    date: int = 0
    monotonic: int = 0
    # Questions are told apart by the waking that they follow, which a finer clock does by itself.
    wakings: int = 0
    question: tuple[int, int] | None = None
    answer: tuple[int, Reading] | None = None
    # The most that the right clock may say, less the monotonic one.
    offset: int | None = None


def model(bug: str) -> str:
    def steps(world: World) -> Iterator[tuple[str, World]]:
        date, monotonic, wakings, question, answer, offset = world
        if date < END:
            yield "a second passes", world._replace(date=date + 1, monotonic=monotonic + 1)
            kept = offset if bug == "readings-outlast-a-waking" else None
            yield "it is suspended", world._replace(date=date + 1, wakings=wakings + 1, offset=kept)
        yield "it asks", world._replace(question=(wakings, monotonic))
        if question:
            reading = Reading(question[1], date)
            yield "the other answers", world._replace(answer=(question[0], reading))
        if answer:
            took = monotonic - answer[1].asked
            is_known = answer[0] == wakings or bug == "question-outlasts-a-waking"
            if bug == "dated-by-its-arrival" or (is_known and took <= FORGET_AFTER):
                lateness = 0 if bug in ("dated-by-its-arrival", "age-not-allowed-for") else took
                yield "it hears", world._replace(offset=answer[1].date + lateness - monotonic)

    def is_broken(world: World) -> bool:
        if world.offset is None:
            return False
        slow, own, other = -END, world.date, world.monotonic + world.offset
        return sorted([slow, own, other])[1] < world.date

    return explore(World(), steps, is_broken)


def main() -> int:
    bugs = [
        "dated-by-its-arrival",
        "age-not-allowed-for",
        "question-outlasts-a-waking",
        "readings-outlast-a-waking",
    ]
    verdicts = {bug: model(bug) for bug in ["sound", *bugs]}
    for bug, verdict in verdicts.items():
        print(f"{bug}: {verdict}")
    return int([bug for bug, it in verdicts.items() if it.startswith("BROKEN")] != bugs)


if __name__ == "__main__":
    sys.exit(main())
