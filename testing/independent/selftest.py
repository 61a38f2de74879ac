#!/usr/bin/env python3
"""Shows that the checkers can fail: a correct record is doctored in one way at a time."""

import json

from checkers import CHECKERS, judge
from client import hash_of
from history import History
from workload import CANARY, doc, kv, ledger, transfer

ID = "01a3185c-5000-7cc3-98c4-dc0c0c07398f"


def call(kind, sent, status, answer, request=None, **notes):
    times = {"url": "a", "sent": sent, "done": sent + 0.1}
    return {"kind": kind, "status": status, "answer": answer, "request": request, **times, **notes}


def commit(txn_id, sent, timestamp, *ops, role=None, **interactive):
    answer = {"outcome": "committed", "timestamp": timestamp}
    request = {"ops": list(ops), **interactive}
    return call("commit", sent, 200, answer, request, id=txn_id, pursued=True, role=role)


def abort(txn_id, sent, reason, blamed, *ops, **more):
    answer = {"outcome": "aborted", "reason": reason, "op": blamed}
    return commit(txn_id, sent, None, *ops, **more) | {"status": 409, "answer": answer}


def read(sent, snapshot, *pairs, **notes):
    reads, results = map(list, zip(*pairs))
    answer = {"snapshot": snapshot, "results": results}
    return call("read", sent, 200, answer, {"reads": reads}, **notes)


def leaders(at, **groups):
    return {"kind": "leaders", "sent": at, "at": at, "leaders": groups}


def page(*items):
    return {"items": list(items), "next": None}


def sale(order):
    return [
        kv("put", "block", "01", "absent", value=order),
        transfer("bank", "gala", 10),
        doc("put", "buyer-1", order, "absent", body={}),
    ]


def correct_record():
    """A few calls, written by hand and named so that they can be doctored."""
    opening = ledger("open", "bank", overdraft=True), ledger("open", "gala")
    twins = kv("put", "twins", "a", value="m"), doc("put", "twins", "a", body="m")
    add = kv("add", "counters", "a", delta=2)
    entry = {"transaction": "sale", "timestamp": "2", "memo": ""}
    credit = entry | {"amount": 10, "counterparty": "bank"}
    debit = entry | {"amount": -10, "counterparty": "gala"}
    cancelled = {"outcome": "aborted", "reason": "cancelled"}
    lock = {"transaction": "slow", "state": "voted", "age_ms": 9, "shard": "seats-0"}
    never, twin = kv("check", "void", "x", "present"), kv("get", "twins", "a")
    expired = {"outcome": "aborted", "reason": "conflict"}
    record = {
        "open": commit("open", 1, "1", *opening),
        "sale": commit("sale", 2, "2", *sale("first")),
        "loser": abort("loser", 3, "condition_failed", 0, *sale("second")),
        "twins": commit("twins", 4, "3", *twins, snapshot="2", reads=[kv("scan", "block")])
        | {"role": "deposed"},
        "add": commit("add", 4.2, "4", add, role="wide"),
        "look": read(
            4.5,
            "4",
            (kv("get", "twins", "a"), {"value": "m", "version": "3"}),
            (doc("get", "twins", "a"), {"body": "m", "version": "3"}),
        ),
        "wide": read(
            4.5,
            "4",
            (kv("get", "counters", "a"), {"value": 2, "version": "4"}),
            (kv("get", "counters", "a"), {"value": 2, "version": "4"}),
            role="wide",
        ),
        "blamed": abort("blamed", 4.7, "condition_failed", 0, never, snapshot="4", reads=[twin]),
        "beaten": abort("beaten", 4.7, "conflict", None, never, snapshot="2", reads=[twin]),
        "back": call(
            "read",
            4.7,
            200,
            {"snapshot": "2", "stale": True, "results": [{"value": None, "version": None}]},
            {"snapshot": "2", "reads": [twin]},
        ),
        "old": commit("old", 70, None, add, snapshot="4", reads=[twin])
        | {"status": 410, "answer": {"status": 410}},
        "old_resolved": call("resolve", 71, 200, expired, id="old"),
        "blocked": abort("blocked", 4.7, "unavailable", None, add, role="blocked"),
        "takeover": {"kind": "takeover_blocked", "begun": 4, "since": 4.1, "at": 6, "spared": []},
        "leaders": leaders(3.9, kept=["a", 1], moved=["b", 2]),
        "handover": leaders(4.2, kept=["a", 1], moved=["a", 3]),
        "kept": commit("kept", 90, "5", kv("check", "void", "x", "absent")) | {"shard": "kept"},
        "moved": commit("moved", 91, "6", kv("check", "void", "x", "absent")) | {"shard": "moved"},
        "deposed": {"kind": "deposed", "since": 4.15, "at": 6, "urls": ["a"]},
        "misled": read(4.5, "4", (twin, {"value": "m", "version": "3"}), role="deposed"),
        "old_disks": {
            "kind": "old_disks",
            "since": 4.15,
            "at": 6,
            "shards": ["s"],
            "rebooted": True,
        },
        "halt": {"kind": "halt", "at": 5.9, "shard": "s", "line": "halted"},
        "digests": {"kind": "digests", "group": "s", "answers": [DIGEST] * 3},
        "bench": {"kind": "bench", "code": 0, "output": ""},
        "limits": {"kind": "limits", "verdicts": {"exact_pages": [1, []]}},
        "drawn": {"kind": "ids_drawn", "ids": [ID], "groups": 2, "lost": 1 - hash_of(ID) % 2},
        "hand_back": {"kind": "hand_back_blocked", "since": 86, "at": 92, "shards": ["kept"]},
        "returned": {"kind": "leaders_returned", "at": 99, "seconds": 1, "restarted": True},
        "no_catalog": {"kind": "no_catalog", "since": 4.9, "at": 15},
        "insistent": abort("insistent", 7, "busy", None, add, role="insistent"),
        "counters": {"kind": "counters", "life": "seats-0a", "lost": 0},
        "terminated": {"kind": "terminated", "seconds": 0.3},
        "waiting": {"kind": "waiting", "since": 4.15, "at": 6, "groups": ["s-1"]}
        | {"said": "s-1 waits: a and b have both lost data", "reason": "both lost data"},
        "drained": {"kind": "drained", "since": 200, "at": 207, "nodes": ["a"], "codes": [0]},
        "after_drain": leaders(206, kept=["b", 2]),
        "disks_failed": {"kind": "disks_failed", "running": []},
        "expired": call("read", 70, 410, {}, {"snapshot": "4", "reads": [twin]}, role="expired"),
        "page": call(
            "read",
            4.7,
            200,
            {"snapshot": "1", "stale": True, "results": [page()]},
            {"snapshot": "1", "reads": [kv("scan", "block", limit=1)]},
        ),
        "slow": commit("slow", 5, None, add) | {"status": 504, "answer": {"outcome": "unknown"}},
        "locks": call("locks", 6, 200, {"locks": [lock], "silent": ["seats-0"]}),
        "no_locks": call("locks", 6.2, 0, {}),
        "stranded": commit("stranded", 30, None, add)
        | {"url": "b", "status": 504, "answer": {"outcome": "unknown"}, "pursued": False},
        "list_before": call("locks", 31, 200, {"locks": [], "silent": []}),
        "list_without": call("locks", 36, 200, {"locks": [], "silent": []}),
        "list_with": call("locks", 37, 200, {"locks": [LATE_LOCK], "silent": []}),
        "stranded_resolved": call("resolve", 38, 200, cancelled, id="stranded", url="b"),
        "resolve": call("resolve", 6, 200, cancelled, id="slow"),
        "lookup": call("lookup", 6, 200, {"outcome": "committed", "timestamp": "2"}, id="sale"),
        "probe": call("probe", 6, 400, {"status": 400, "field": "x"}, name="bad", expected=[400]),
        "no_majority": {"kind": "no_majority", "since": 4.9, "at": 5.5},
        "load_ends": {"kind": "load_ends", "at": 6.5},
        "last": read(
            20,
            "4",
            (kv("scan", "block"), page({"key": "01", "value": "first", "version": "2"})),
            (kv("scan", "counters"), page({"key": "a", "value": 2, "version": "4"})),
            (doc("scan", "buyer-1"), page({"key": "first", "body": {}, "version": "2"})),
            (ledger("entries", "gala"), page(credit)),
            (ledger("entries", "bank"), page(debit)),
            (ledger("balance", "gala"), {"balance": 10}),
            (ledger("balance", "bank"), {"balance": -10}),
            (kv("scan", CANARY), page()),
            last=True,
        ),
    }
    return json.loads(json.dumps(record))


SOLD_TWICE = commit("loser", 3, "25", *sale("second"))
STALE_READ = read(4.5, "2", (kv("get", "twins", "a"), {"value": None, "version": None}))
LATE_LOCK = {"transaction": "stranded", "state": "voted", "age_ms": 9, "shard": "seats-0"}
OTHER_LOCK = LATE_LOCK | {"transaction": "another"}
DIGEST = {"applied_index": 7, "digest": "d"}
UNWRITTEN = {
    "misled/answer/results/0": {"value": None, "version": None},
    "misled/answer/stale": True,
}
SPARED = "takeover/spared"
HANDOVER = {"takeover/at": 88, SPARED: ["moved"]}  # Allowed: it stops until the healing.
LAST = "last/answer/results"

# What went wrong, the checker that must notice, and the values to put at these paths.
DOCTORINGS = [
    ("two timestamps", "one_outcome", {"lookup/answer/timestamp": "3"}),
    ("a forgotten commit", "one_outcome", {"lookup/answer": {"outcome": "unknown"}}),
    ("no outcome ever", "one_outcome", {"resolve/answer": {"outcome": "unknown"}}),
    ("an undocumented status", "statuses", {"slow/status": 500}),
    ("a seat sold twice", "serial_commits", {"loser": SOLD_TWICE}),
    ("a seat sold twice", "seats_sold_once", {"loser": SOLD_TWICE}),
    ("an overdraft", "serial_commits", {"open/request/ops/0/overdraft": False}),
    ("a phantom", "serial_commits", {"twins/request/snapshot": "1"}),
    ("a partial read", "exact_reads", {"look/answer/results/1/body": None}),
    ("a partial read", "whole_transactions", {"look/answer/results/1/body": None}),
    ("an abort's write", "exact_reads", {f"{LAST}/0/items/0/value": "second"}),
    ("an abort that undoes a sale", "seats_sold_once", {f"{LAST}/0": page()}),
    ("a stale read", "real_time", {"look": STALE_READ}),
    ("a commit ordered in the past", "real_time", {"add/answer/timestamp": "25"}),
    ("a seat called taken too early", "true_refusals", {"loser/sent": 1.5, "loser/done": 1.6}),
    ("the wrong operation blamed", "true_refusals", {"loser/answer/op": 2}),
    ("an operation blamed before a conflict", "conflicts_first", {"blamed/request/snapshot": "2"}),
    ("a conflict with nothing", "true_conflicts", {"beaten/request/snapshot": "4"}),
    ("a stale snapshot called current", "true_staleness", {"back/answer/stale": False}),
    ("a current one called stale", "true_staleness", {"back/request/reads/0/key": "b"}),
    ("a commit's snapshot expired early", "statuses", {"old/sent": 60, "old/done": 60.1}),
    ("a read's snapshot expired early", "statuses", {"back/status": 410}),
    ("an expired id left unused", "expired_commits", {"old_resolved/answer/reason": "cancelled"}),
    ("a wrong version accepted", "serial_commits", {"add/request/ops/0/if": {"version": "1"}}),
    ("one shard behind the rest", "whole_transactions", {"wide/answer/results/1/value": 1}),
    ("a commit before the takeover", "takeover_waits", {"add/role": "blocked"}),
    ("a read before the takeover", "takeover_waits", {"look/role": "blocked"}),
    ("other shards held up", "takeover_waits", {"takeover/at": 9.2}),
    (
        "a shard that kept its leader stops",
        "takeover_waits",
        HANDOVER | {SPARED: ["kept", "moved"]},
    ),
    ("no leader seen", "takeover_waits", HANDOVER | {"handover/leaders/moved": [None, 2]}),
    ("a handover before the fault", "takeover_waits", HANDOVER | {"takeover/begun": 4.3}),
    ("a handover after the fault", "takeover_waits", HANDOVER | {"handover/at": 89}),
    ("a new leader that serves late", "takeover_waits", HANDOVER | {"moved/done": 93.1}),
    ("one shard never resumes", "every_shard_resumes", {"load_ends/at": 9.3}),
    ("a commit skipped", "nothing_skipped", {"counters/lost": 1}),
    ("a slow exit", "exits_in_time", {"terminated/seconds": 1.6}),
    ("a lost increment", "exact_sums", {f"{LAST}/1/items/0/value": 0}),
    ("an aborted increment", "exact_sums", {f"{LAST}/1/items/0/value": 4}),
    ("a wrong balance", "exact_sums", {f"{LAST}/5/balance": 0}),
    ("a lost payment", "commits_survive", {f"{LAST}/3": page()}),
    ("a lost order", "commits_survive", {f"{LAST}/2": page()}),
    ("a commit without a majority", "no_false_acknowledgment", {"no_majority/since": 4.1}),
    ("a late outcome", "outcomes_in_time", {"resolve/done": 10.1}),
    ("a lock that stays", "locks_in_time", {"locks/sent": 10.1}),
    ("a late lock from a working coordinator", "locks_in_time", {"stranded_resolved/sent": 30.5}),
    (
        "a lock of an id that was turned away, and not sent again",
        "locks_in_time",
        {"stranded/status": 503, "stranded_resolved/sent": 30.5},
    ),
    ("a lock that came back", "locks_in_time", {"list_before/answer/locks": [LATE_LOCK]}),
    ("a lock behind a silence", "locks_in_time", {"list_without/answer/silent": ["seats-0"]}),
    ("a lock beyond the list", "locks_in_time", {"list_without/answer/locks": [OTHER_LOCK] * 30}),
    (
        "a lock beyond the long list",
        "locks_in_time",
        {"list_without/limit": 1000, "list_without/answer/locks": [OTHER_LOCK] * 1000},
    ),
    ("a stranded id's old lock", "locks_in_time", {"list_with/answer/locks/0/age_ms": 5100}),
    ("a stranded id's lock that stays", "locks_in_time", {"list_with/sent": 41.1}),
    ("a shard that stays silent", "locks_are_listed", {"no_locks/sent": 11.1}),
    ("no more sales", "sales_resume", {"load_ends/at": 7.2}),
    ("only an old sale, heard of late", "sales_resume", {"load_ends/at": 7.2, "sale/done": 4}),
    ("bad input accepted", "turned_away", {"probe/status": 200}),
    ("bad input applied", "turned_away", {f"{LAST}/7": page({"key": "bad", "value": "x"})}),
    (
        "a deposed leader's fresh read",
        "deposed_leaders",
        UNWRITTEN | {"misled/answer/snapshot": "2"},
    ),
    ("its read at a snapshot", "deposed_leaders", UNWRITTEN | {"misled/request/snapshot": "4"}),
    ("a commit on old disks", "old_disks_serve_nobody", {"add/role": "old_disks"}),
    ("a read of old disks", "old_disks_serve_nobody", {"look/role": "old_disks"}),
    ("old disks that do not halt", "old_disks_serve_nobody", {"halt/kind": "nothing"}),
    ("another shard's halt", "never_halts", {"halt/shard": "t"}),
    ("a halt on the newer disks", "never_halts", {"halt/at": 6.1}),
    ("replicas that differ", "replicas_agree", {"digests/answers/1/digest": "e"}),
    ("a replica that stays behind", "replicas_agree", {"digests/answers/1/applied_index": 6}),
    ("no digests", "replicas_agree", {"digests/answers": [{}] * 3}),
    ("a failed audit", "bench_is_clean", {"bench/code": 1}),
    ("a violation at the limits", "limits_hold", {"limits/verdicts/exact_pages/1": ["wrong"]}),
    ("nothing judged at the limits", "limits_hold", {"limits/verdicts/exact_pages/0": 0}),
    ("an id for a lost group", "ids_avoid_lost_groups", {"drawn/lost": hash_of(ID) % 2}),
    ("a hand-back that stops a shard", "hand_backs_wait", {"hand_back/at": 95.2}),
    ("a leader that stays away", "leaders_return", {"returned/seconds": 2.1}),
    ("one never back", "leaders_return", {"returned/seconds": 33.1, "returned/restarted": False}),
    (
        "a commit without the catalog",
        "catalog_is_needed",
        {"no_catalog/since": 4.1, "no_catalog/at": 4.4},
    ),
    ("a fresh read without it", "catalog_is_needed", {"no_catalog/since": 4.4}),
    (
        "no outcome without it",
        "catalog_is_needed",
        {"slow/role": "no_catalog", "resolve/done": 10.1},
    ),
    ("an old id that starves", "resends_in_time", {"insistent/done": 12.1}),
    ("a stale page called current", "true_staleness", {"page/answer/stale": False}),
    ("a current page called stale", "true_staleness", {"page/request/reads/0/partition": "b"}),
    ("a counter that overflows", "serial_commits", {"add/request/ops/0/delta": 2**63}),
    ("a balance that overflows", "serial_commits", {"sale/request/ops/1/amount": 2**63}),
    ("a commit before the vouch", "doubtful_groups_wait", {"add/role": "waiting"}),
    ("a read before the vouch", "doubtful_groups_wait", {"look/role": "waiting"}),
    ("another reason to wait", "doubtful_groups_wait", {"waiting/said": "s-1 has no majority"}),
    ("another group's reason", "doubtful_groups_wait", {"waiting/said": "s-10: both lost data"}),
    ("a refused drain", "drained_nodes_follow", {"drained/codes": [1]}),
    ("a drained leader", "drained_nodes_follow", {"after_drain/leaders/kept": ["a", 3]}),
    ("no leaders seen", "drained_nodes_follow", {"drained/at": 205.5}),
    ("a node that ignores its disk", "failed_disks_stop_nodes", {"disks_failed/running": ["a"]}),
    ("an expired read that times out", "expired_at_once", {"expired/status": 504}),
    ("an expired read that waits", "expired_at_once", {"expired/done": 70.8}),
    ("a node that exits", "nodes_recover", {"exit": {"kind": "trouble", "detail": "stopped"}}),
]


def doctored(changes, make_record=correct_record):
    record = make_record()
    for path, value in changes.items():
        *parents, last = [int(step) if step.isdigit() else step for step in path.split("/")]
        place = record
        for step in parents:
            place = place[step]
        place[last] = value
    return History(record.values())


def run():
    """Raises unless the correct record passes and each doctored one fails as it should."""
    complaints = [violations for _, violations in judge(doctored({})).values() if violations]
    assert not complaints, f"the correct record is rejected: {complaints}"
    assert not judge(doctored(HANDOVER))["takeover_waits"][1], "a handover is rejected"
    for mistake, checker, changes in DOCTORINGS:
        assert judge(doctored(changes))[checker][1], f"{checker} misses {mistake}"
    untested = {c.__name__ for c in CHECKERS} - {checker for _, checker, _ in DOCTORINGS}
    assert not untested, f"never seen to fail: {untested}"
    print(f"self-test: all {len(DOCTORINGS)} doctored records were rejected")


if __name__ == "__main__":
    run()
