#!/usr/bin/env python3
"""Shows that the checkers of the limits can fail, as `selftest.py` does for the others."""

import json

from limit_checkers import OWN, judge
from selftest import abort, call, commit, doctored, read
from workload import kv

HALF_A_PAGE = "x" * 2**19


def correct_record():
    """A shelf whose page ends after its second row. Its third changes, and then its second."""
    scan, sale = kv("scan", "shelf"), kv("put", "sold", "x", value="x")
    rows = [{"key": key, "value": HALF_A_PAGE, "version": "1"} for key in "ab"]
    page = {"items": rows, "next": "b"}
    won = {"outcome": "committed", "timestamp": "9"}

    def again(sent, stale):
        answer = {"snapshot": "1", "stale": stale, "results": [page]}
        return call("read", sent, 200, answer, {"snapshot": "1", "reads": [scan]})

    record = {
        "fill": commit("fill", 1, "1", *(kv("put", "shelf", k, value=HALF_A_PAGE) for k in "abc")),
        "look": read(2, "1", (scan, page)),
        "beyond": commit("beyond", 3, "2", kv("put", "shelf", "c", value="y")),
        "current": again(4, False),
        "sale": commit("sale", 5, "3", sale, snapshot="1", reads=[scan]),
        "within": commit("within", 6, "4", kv("put", "shelf", "b", value="y")),
        "stale": again(7, True),
        "beaten": abort("beaten", 8, "conflict", None, sale, snapshot="1", reads=[scan]),
        "over": abort("over", 9, "too_large", None, sale, role="over"),
        "long": call("read", 9, 413, {}, {"reads": [scan]}, role="over"),
        "rivals": {"kind": "rivals", "outcome": won, "bodies": ["1", "2"], "stored": "1"}
        | {"replies": [[0, 200, won], [1, 422, {}]]},
    }
    return json.loads(json.dumps(record))


DOCTORINGS = [
    ("a page with no cursor", "exact_pages", {"look/answer/results/0/next": None}),
    (
        "a page that ends early",
        "exact_pages",
        {"look/answer/results/0": {"items": [], "next": "a"}},
    ),
    ("a change at the page's end", "validated_pages", {"beyond/request/ops/0/key": "b"}),
    ("a stale page called current", "exact_staleness", {"stale/answer/stale": False}),
    ("a change beyond the page", "exact_staleness", {"current/answer/stale": True}),
    ("a conflict beyond the page", "exact_conflicts", {"within/request/ops/0/key": "c"}),
    ("blame before a conflict", "exact_conflicts", {"beaten/answer/reason": "wrong_type"}),
    ("a limit blamed on the data", "true_limits", {"over/answer/reason": "out_of_bounds"}),
    ("a limit that comes early", "true_limits", {"over/role": "under"}),
    ("a read refused early", "true_limits", {"long/role": "under"}),
    ("two contents told committed", "one_content", {"rivals/replies/1/1": 200}),
    ("the other content stored", "one_content", {"rivals/stored": "2"}),
]


def run():
    def violations(changes):
        verdicts = judge(doctored(changes, correct_record))["verdicts"]
        return {name: found for name, (_, found) in verdicts.items() if found}

    assert not violations({}), f"the correct record is rejected: {violations({})}"
    for mistake, checker, changes in DOCTORINGS:
        assert checker in violations(changes), f"{checker} misses {mistake}"
    untested = {checker.__name__ for checker in OWN} - {checker for _, checker, _ in DOCTORINGS}
    assert not untested, f"never seen to fail: {untested}"
    print(f"self-test: all {len(DOCTORINGS)} doctored records at the limits were rejected")


if __name__ == "__main__":
    run()
