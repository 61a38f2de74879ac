"""A body takes a seat, and other work pays for it. However that ends, both commit or neither."""

import pytest

from drivers import finish
from harness import PATIENCE, seats
from known_issues import StillBroken, known_issue
from steps import add

ALL = {"python", "typescript", "java", "go", "rust"}
# A Go body returns only an error. In Rust nothing that a body returns or spawns can borrow its
# transaction.
WITH_FUTURES = ALL - {"go", "rust"}

# Each way, and the languages in which it can be written.
BROKEN = {
    "throws": ALL,
    "failed": ALL,
    "cancelled": ALL,
    "failed-in-list": WITH_FUTURES,
    "failed-in-map": WITH_FUTURES,
    "failed-in-record": WITH_FUTURES,
    "failed-in-future": WITH_FUTURES,
    "unfinished-in-list": WITH_FUTURES,
    "failed-stage": {"java"},
    "failed-and-gathered": {"python", "typescript"},
    "failed-unseen": {"python"},
    "failed-in-a-method": {"python"},
    "generator": {"python", "typescript"},
    "soon": {"typescript"},
    "late": {"python"},
    "later-than-the-call": {"python"},
}
WHOLE = {
    "finished": ALL,
    "clears-a-timer": {"typescript"},
    "handled": WITH_FUTURES,
    "leaves-other-work": ALL,
    "starts-a-worker": ALL,
    "starts-a-log-writer": {"java", "typescript"},
    "other-work-failed": {"python"},
    "returns-a-lazy-list": {"java", "typescript"},
}
# The ways that still sell the seat without its payment.
LATE = {
    "late": {"go", "java", "typescript"},
    "later-than-the-call": {"go", "java", "typescript"},
    "pool-job": {"java"},
}
HIDDEN = {
    "failed-in-object": WITH_FUTURES,
    "failed-unseen": {"typescript"},
    "lazy-stream": {"java"},
}


def cases(ways):
    return [(language, way) for way, languages in ways.items() for language in sorted(languages)]


def run(driver, auditor, name, ways, timeout_ms):
    """For each way, what the call said and how many of the two writes were committed."""
    calls = {
        way: driver.start(
            "body",
            key=way,
            ops=[add(f"{name}/{way}", key, 1) for key in ("seat", "payment")],
            timeout_ms=timeout_ms,
        )
        for way in ways
    }
    said = {way: finish(call)["outcome"] for way, call in calls.items()}
    assert not {"no such way", "exited", "unknown"}.intersection(said.values()), said
    return {
        way: (said[way] == "committed", len(auditor.read(seats.scan(f"{name}/{way}")).items))
        for way in ways
    }


def test_a_body_whose_work_fails_or_is_unfinished_commits_nothing(language, driver, auditor, name):
    ways = [way for way, languages in BROKEN.items() if language in languages]
    assert run(driver, auditor, name, ways, 2_000) == dict.fromkeys(ways, (False, 0))


def test_a_body_whose_writes_are_all_made_commits(language, driver, auditor, name):
    ways = [way for way, languages in WHOLE.items() if language in languages]
    assert run(driver, auditor, name, ways, 1000 * PATIENCE) == dict.fromkeys(ways, (True, 2))


@pytest.mark.parametrize("language", ["rust"], indirect=True)
def test_a_body_may_neither_read_nor_write(driver, auditor, name):
    assert run(driver, auditor, name, ["does-nothing"], 1000 * PATIENCE)["does-nothing"] == (
        True,
        0,
    )


def check_that_nothing_commits(driver, auditor, name, way):
    ending = run(driver, auditor, name, [way], 1000 * PATIENCE)[way]
    if ending == (True, 1):
        raise StillBroken("the seat is sold, and has no payment")
    assert ending == (False, 0)


@known_issue("late-thread-misses-its-commit")
@pytest.mark.parametrize(("language", "way"), cases(LATE), indirect=["language"])
def test_a_body_that_leaves_work_waiting_commits_nothing(driver, auditor, name, way):
    check_that_nothing_commits(driver, auditor, name, way)


@known_issue("hidden-failure-commits-the-rest")
@pytest.mark.parametrize(("language", "way"), cases(HIDDEN), indirect=["language"])
def test_a_body_that_hides_its_undone_work_commits_nothing(driver, auditor, name, way):
    check_that_nothing_commits(driver, auditor, name, way)
