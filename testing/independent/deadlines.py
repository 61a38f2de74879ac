"""The checkers of who must wait, who must not, and for how long. They yield as the others do."""

import re
from bisect import bisect_left
from itertools import pairwise

from client import final_outcome
from history import serves_nobody, unless
from workload import LOCKS_LISTED

BOUND_S = 5.0
EXIT_BOUND_S = 1.5
AT_ONCE_S = 0.75  # Less than a read that waits for its timeout of a second would take.
RETURN_BOUND_S = 33  # One that gave way stays away for 30 s, and then has two to catch up.
RESTARTED_RETURN_BOUND_S = 2


def takeover_waits(history):
    """While a decision group lacks a majority, a shard that has lost its leader serves nobody,
    outcomes can be had from the other groups, and each other shard goes on for as long as it
    keeps its leader and term. All of those serve within five seconds of the healing."""
    for mark in history.lines["takeover_blocked"]:
        since, end = mark["since"], mark["at"]
        probes = [txn for txn in history.transactions if txn.role and since < txn.sent < end]
        for txn in (txn for txn in probes if txn.role == "blocked"):
            is_served = txn.outcome == "committed" and txn.known < end
            yield unless(not is_served, f"{txn.id} committed in a shard that could not take over")
            yield unless(min(txn.known, end) - txn.sent <= BOUND_S, f"{txn.id} had no outcome")
        for call in history.reads:
            if call.get("role") == "blocked" and since < call["sent"] < call["done"] < end:
                yield f"a shard that could not take over answered at {call['sent']:.3f}"
        changed = leader_changes(history, mark)
        if not changed:
            together = (txn for txn in probes if txn.role == "bystander")
            yield from goes_on("other shards", together, since, end)
        for shard in mark["spared"]:
            own = [txn for txn in history.commits if txn.first.get("shard") == shard]
            yield from goes_on(shard, own, since, changed.get(shard, end))
            resumed = any(txn.sent > end and txn.known <= end + BOUND_S for txn in own)
            yield unless(resumed, f"{shard} did not serve after the healing at {end:.3f}")


def leader_changes(history, mark):
    """The spared shards that were seen to change leader or term during the fault, and when each
    was last seen unchanged. A missing answer or a missing leader proves no change."""
    seen = [line for line in history.lines["leaders"] if line["at"] < mark["at"]]
    start = max(n for n, line in enumerate(seen) if line["at"] < mark["begun"])
    changed = {}
    for shard in mark["spared"]:
        leader, term = seen[start]["leaders"][shard]
        for before, line in pairwise(seen[start:]):
            new_leader, new_term = line["leaders"][shard]
            if new_term > term or new_leader not in (None, leader):
                changed.setdefault(shard, before["sent"])
    return changed


def goes_on(name, probes, since, end):
    served = (txn.known for txn in probes if txn.outcome == "committed")
    for before, after in pairwise([since, *sorted(at for at in served if since < at < end), end]):
        yield unless(after - before <= BOUND_S, f"{name} stopped at {before:.3f}")


def longest_connected(spans, start, end):
    return max(0, *(min(end, until) - max(start, since) for since, until in spans))


def outcome_waits(history):
    spans = history.connected_spans()
    for txn in history.transactions:
        if txn.pursued and not final_outcome(txn.first):
            yield txn.id, longest_connected(spans, txn.sent, txn.known)


def resend_waits(history):
    spans = history.connected_spans()
    for txn in history.transactions:
        if txn.role == "insistent":
            yield txn.id, longest_connected(spans, txn.sent, txn.known)


def last_seen_holding_nothing(history, txn, shard):
    """When the id was first sent, unless it was stranded in a cut-off or paused coordinator, or
    was turned away and sent again.

    That needs two proofs: the coordinator served nobody, or had answered 503 before the resend, and
    a complete list of locks lacked the id, as did all before it. Then the last such list counts.
    """
    sends = [call for call in txn.calls if call["kind"] == "commit"]
    last_sent = max(call["sent"] for call in sends)
    live = (call for call in sends if call["status"] != 503 or call["done"] > last_sent)
    stranded_until = min(history.next_served(call["url"], call["sent"]) for call in live)
    since = txn.sent
    lists = history.lines["locks"]
    for call in lists[bisect_left(lists, txn.sent, key=lambda call: call["done"]) :]:
        locks = call["answer"].get("locks", [])
        if call["done"] >= stranded_until or any(lock["transaction"] == txn.id for lock in locks):
            break
        if call["status"] == 200 and len(locks) < call.get("limit", LOCKS_LISTED):
            since = since if shard in call["answer"]["silent"] else max(since, call["sent"])
    return since


def lock_waits(history):
    spans = history.connected_spans()
    for call in history.lines["locks"]:
        for lock in call["answer"].get("locks", []):
            # A new leader may count the age afresh, so a vote goes by when its id was first sent.
            txn, now = history.by_id.get(lock["transaction"]), call["sent"]
            since = aged_since = now - lock["age_ms"] / 1000
            if txn and lock["state"] in ("voted", "in_doubt"):
                since = txn.sent
                if now - since > 1:  # Only to save time: the search is slow.
                    since = min(aged_since, last_seen_holding_nothing(history, txn, lock["shard"]))
            yield lock["transaction"], longest_connected(spans, since, now)


def is_sale(txn):
    takes_a_seat = any(op["op"] == "kv.put" and op.get("if") == "absent" for op in txn.ops)
    return takes_a_seat and len({op["store"] for op in txn.ops}) == 3


def commit_gaps(history):
    """The stretches in which no newly sent checkout committed in all three stores."""
    return gaps(history, filter(is_sale, history.commits))


def wide_gaps(history):
    return gaps(history, (txn for txn in history.commits if txn.role == "wide"))


def gaps(history, commits):
    spans = history.connected_spans()
    for mark in history.lines["load_ends"]:
        end = mark["at"]
        for txn in sorted(commits, key=lambda txn: txn.sent, reverse=True):
            yield f"the gap from {txn.sent:.3f}", longest_connected(spans, txn.sent, end)
            end = min(end, txn.known)


def silences(history):
    """How long each shard has been missing from the list of locks, or the list itself has."""
    spans, since = history.connected_spans(), {}
    for call in history.lines["locks"]:
        if call["status"] == 200:
            since = {name: since.get(name, call["sent"]) for name in call["answer"]["silent"]}
        else:
            since.setdefault("the list", call["sent"])
        for name, start in since.items():
            yield f"the silence of {name}", longest_connected(spans, start, call["sent"])


def within_bound(waits):
    for name, seconds in waits:
        yield unless(seconds <= BOUND_S, f"{name} took {seconds:.2f} s while connected")


def outcomes_in_time(history):
    """A client that asks has its outcome within five connected seconds of first sending."""
    return within_bound(outcome_waits(history))


def resends_in_time(history):
    """So has a client that only ever sends its id again, however old the id is."""
    return within_bound(resend_waits(history))


def locks_in_time(history):
    """Nothing holds or awaits keys after five connected seconds, even if its client has gone."""
    return within_bound(lock_waits(history))


def locks_are_listed(history):
    """No shard hides its locks by staying silent for five connected seconds."""
    return within_bound(silences(history))


def sales_resume(history):
    """Five connected seconds never pass without a sale."""
    return within_bound(commit_gaps(history))


def every_shard_resumes(history):
    """Five connected seconds never pass without a commit to the same keys in every shard."""
    return within_bound(wide_gaps(history))


def exits_in_time(history):
    """After SIGTERM a node exits within a second and a half."""
    for mark in history.lines["terminated"]:
        yield unless(
            mark["seconds"] <= EXIT_BOUND_S, f"a node took {mark['seconds']:.2f} s to exit"
        )


def hand_backs_wait(history):
    """No shard stops because its preferred leader is back while a decision group is down."""
    for mark in history.lines["hand_back_blocked"]:
        for shard in mark["shards"]:
            own = (txn for txn in history.commits if txn.first.get("shard") == shard)
            yield from goes_on(shard, own, mark["since"], mark["at"])


def leaders_return(history):
    """Preferred replicas lead again, and soon if they had only restarted."""
    for mark in history.lines["leaders_returned"]:
        bound = RESTARTED_RETURN_BOUND_S if mark["restarted"] else RETURN_BOUND_S
        yield unless(mark["seconds"] <= bound, f"leaders were away at {mark['at']:.3f}")


def catalog_is_needed(history):
    """Without the catalog nothing commits and no fresh read is answered, but the decision groups
    that have a majority give outcomes."""
    for mark in history.lines["no_catalog"]:
        since, end = mark["since"], mark["at"]
        for txn in (txn for txn in history.transactions if since < txn.sent < end):
            is_served = txn.outcome == "committed" and txn.known < end
            yield unless(not is_served, f"{txn.id} committed without the catalog")
            if txn.role == "no_catalog":
                yield unless(min(txn.known, end) - txn.sent <= BOUND_S, f"{txn.id} had no outcome")
        for call in history.reads:
            if "snapshot" not in call["request"] and since < call["sent"] < call["done"] < end:
                yield f"a fresh read was answered without the catalog at {call['sent']:.3f}"


def doubtful_groups_wait(history):
    """A group that cannot know the truth serves nobody before the vouch, and `status` says why."""
    for mark in history.lines["waiting"]:
        yield from serves_nobody(history, "waiting", mark["since"], mark["at"])
        lines = [line for line in mark["said"].splitlines() if mark["reason"] in line]
        named = {word for line in lines for word in re.findall(r"[\w-]+", line)}
        for group in mark["groups"]:
            yield unless(group in named, f"`status` does not say of {group}: {mark['reason']}")


def drained_nodes_follow(history):
    """A drained node leads nothing from five seconds later until it is restarted."""
    for mark in history.lines["drained"]:
        yield unless(not any(mark["codes"]), f"drains exited with {mark['codes']}")
        since, end = mark["since"] + BOUND_S, mark["at"]
        seen = [line for line in history.lines["leaders"] if since < line["sent"] < end]
        yield unless(seen, f"no leaders were seen after the drain at {mark['since']:.3f}")
        leaders = {leader for line in seen for leader, _ in line["leaders"].values()}
        for node in mark["nodes"]:
            yield unless(node not in leaders, f"{node} leads although it was drained")


def failed_disks_stop_nodes(history):
    """A node whose writes and syncs fail exits."""
    for mark in history.lines["disks_failed"]:
        yield unless(not mark["running"], f"{mark['running']} ran on without a disk")


def expired_at_once(history):
    """A read at an expired snapshot gets its 410 without waiting for a key that is held."""
    for call in history.lines["read"]:
        if call.get("role") == "expired":
            seconds = call["done"] - call["sent"]
            is_right = call["status"] == 410 and seconds <= AT_ONCE_S
            yield unless(is_right, f"an expired read got {call['status']} in {seconds:.2f} s")
