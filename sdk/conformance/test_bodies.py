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
    "failed-unseen": {"python", "typescript"},
    "generator": {"python", "typescript"},
    "late": WITH_FUTURES,
    "later-than-the-call": WITH_FUTURES,
}
WHOLE = {
    "finished": ALL,
    "clears-a-timer": {"typescript"},
    "handled": WITH_FUTURES,
    "leaves-other-work": ALL,
    "starts-a-worker": ALL,
}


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


@known_issue("late-thread-misses-its-commit")
@pytest.mark.parametrize("language", ["go"], indirect=True)
def test_a_body_that_leaves_a_goroutine_waiting_commits_nothing(driver, auditor, name):
    ways = ["late", "later-than-the-call"]
    endings = run(driver, auditor, name, ways, 1000 * PATIENCE)
    if (True, 1) in endings.values():
        raise StillBroken("the seat is sold, and has no payment")
    assert endings == dict.fromkeys(ways, (False, 0))
