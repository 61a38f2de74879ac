"""Each checker yields one item for each case that it examines: None, or what is wrong."""

from collections import Counter, defaultdict
from itertools import pairwise

from client import final_outcome, hash_of
from model import addresses
from workload import CANARY, LOCKS_LISTED, POOR, POOR_FUNDS, SCRATCH

BOUND_S = 5.0
EXIT_BOUND_S = 1.5
TRUE_OF_DATA = {
    "condition_failed",
    "insufficient_funds",
    "out_of_bounds",
    "unknown_account",
    "wrong_type",
}
WORTH_A_NEW_TRY = {"conflict", "busy", "unavailable", "cancelled"}
NO_ANSWER = (0, 503, 504)


def unless(is_right, complaint):
    return None if is_right else complaint


def one_outcome(history):
    """Every id ends with one outcome, and is never again said to be unknown."""
    for txn in history.transactions:
        fields = ("outcome", "timestamp", "reason", "op")
        answers = {tuple(call["answer"].get(field) for field in fields) for call in txn.finals}
        yield unless(len(answers) == 1, f"{txn.id} has the outcomes {answers}")
        for call in txn.calls:
            if call["kind"] == "lookup" and call["status"] == 200 and call["sent"] > txn.known:
                yield unless(final_outcome(call), f"{txn.id} was {txn.outcome}, later unknown")


def statuses(history):
    """A valid request gets a documented status, with the body that goes with it."""
    allowed = {
        "commit": {(200, "committed"), (409, "aborted")},
        "resolve": {(200, "committed"), (200, "aborted")},
        "lookup": {(200, "committed"), (200, "aborted"), (200, "unknown")},
    }
    for kind, pairs in allowed.items():
        pairs |= {(0, None), (503, "unknown"), (504, "unknown")}
        for call in history.lines[kind]:
            answer = call["answer"]
            is_right = (call["status"], answer.get("outcome")) in pairs
            is_right &= answer.get("id", call["id"]) == call["id"]
            if kind == "commit" and call["status"] == 410:
                is_right = history.may_have_expired(call["request"], call["done"])
            if answer.get("outcome") == "aborted":
                is_right &= answer["reason"] in TRUE_OF_DATA | WORTH_A_NEW_TRY
            yield unless(is_right, f"{kind} of {call['id']}: {call['status']} {answer}")
    for call in history.lines["read"]:
        is_old = history.may_have_expired(call["request"], call["done"])
        is_right = call["status"] in (200, *NO_ANSWER) or (call["status"] == 410 and is_old)
        yield unless(is_right, f"read at {call['sent']:.3f}: {call['status']} {call['answer']}")


def serial_commits(history):
    """Run one at a time in timestamp order, every commit meets its conditions and bounds."""
    model = history.model
    for before, (txn, reasons) in enumerate(zip(history.commits, history.refusable)):
        yield unless(not reasons, f"{txn.id} committed despite {reasons}")
        if before and history.commits[before - 1].timestamp == txn.timestamp:
            yield f"{txn.id} shares its timestamp"
        for read in txn.request.get("reads", []):
            then = model.answer(read, model.position(txn.request["snapshot"]))
            if then != model.answer(read, before):
                yield f"{txn.id} committed although {read} had changed"


def exact_reads(history):
    """Every answer is exactly what the commits up to its snapshot give, and nothing else."""
    for call in history.reads:
        reads, results = call["request"]["reads"], call["answer"]["results"]
        snapshot = call["answer"]["snapshot"]
        if len(reads) != len(results) or call["request"].get("snapshot", snapshot) != snapshot:
            yield f"read at {call['sent']:.3f} answers another question"
        for read, result in zip(reads, results):
            is_right = history.model.agrees(read, history.position_of(call), result)
            yield None if is_right else f"{read} at {snapshot} gave {result}"


def real_time(history):
    """Nothing is ordered before what any client had been shown when it was first sent."""
    for position, txn in enumerate(history.commits, 1):
        yield unless(position > history.floor(txn.sent), f"{txn.id} is ordered in the past")
    for call in history.reads:
        if "snapshot" not in call["request"]:
            is_fresh = history.position_of(call) >= history.floor(call["sent"])
            yield unless(is_fresh, f"the read at {call['sent']:.3f} is stale")


def true_refusals(history):
    """The blamed operation fails, as said, on committed data at some moment of the call."""
    for txn in history.transactions:
        reason, blamed = txn.answer.get("reason"), txn.answer.get("op")
        if reason == "conflict":
            yield unless("reads" in txn.request, f"{txn.id} read nothing, yet met a conflict")
        if reason == "cancelled":
            resolves = (call for call in txn.calls if call["kind"] == "resolve")
            was_resolved = any(call["sent"] < txn.known for call in resolves)
            yield unless(was_resolved, f"{txn.id} was cancelled, but nobody had resolved it")
        if reason not in TRUE_OF_DATA:
            continue
        floor, ceiling = history.floor(txn.sent), history.ceiling(txn.known)
        suspects = range(len(txn.ops)) if blamed is None else [blamed]
        moments = {floor}
        for address in (a for index in suspects for a in addresses(txn.ops[index])):
            moments.update(history.model.changes(address, floor, ceiling))
        attempts = (history.model.attempt(txn.ops, moment)[0] for moment in moments)
        is_true = any(reasons[index] == reason for reasons in attempts for index in suspects)
        yield unless(is_true, f"{txn.id} was refused with a false {reason} in op {blamed}")


def conflicts_first(history):
    """An interactive transaction's operation is blamed only where its reads were still good."""
    model = history.model
    for txn in history.transactions:
        reason, blamed, reads = (
            txn.answer.get("reason"),
            txn.answer.get("op"),
            txn.request.get("reads"),
        )
        if not reads or reason not in TRUE_OF_DATA:
            continue
        then = model.position(txn.request["snapshot"])
        floor, ceiling = history.floor(txn.sent), history.ceiling(txn.known)
        moments = {floor}
        for item in reads:
            moments.update(model.changes_under(item, floor, ceiling))
        for address in (a for op in txn.ops for a in addresses(op)):
            moments.update(model.changes(address, floor, ceiling))
        is_right = any(
            all(model.answer(read, then) == model.answer(read, moment) for read in reads)
            and reason in model.attempt(txn.ops, moment)[0]
            for moment in moments
        )
        yield unless(is_right, f"{txn.id} got {reason} in op {blamed}, but its reads had changed")


def true_conflicts(history):
    """`conflict` is said only if something that was read has been written, or is too old."""
    for txn in history.transactions:
        if txn.answer.get("reason") == "conflict" and "reads" in txn.request:
            since = history.model.position(txn.request["snapshot"]), history.ceiling(txn.known)
            is_true = any(history.model.changes_under(r, *since) for r in txn.request["reads"])
            is_true |= history.may_have_expired(txn.request, txn.known)
            yield unless(is_true, f"{txn.id} met a conflict, but nothing had changed")


def true_staleness(history):
    """A read at an earlier snapshot says whether it would now answer differently."""
    model = history.model
    for call in history.reads:
        reads = call["request"]["reads"]
        if "snapshot" not in call["request"] or any("limit" in read for read in reads):
            continue
        then, floor = history.position_of(call), history.floor(call["sent"])
        ceiling = history.ceiling(call["done"])
        if call["answer"]["stale"]:
            is_true = any(model.changes_under(read, then, ceiling) for read in reads)
        else:
            is_true = all(
                any(
                    model.answer(read, then) == model.answer(read, moment)
                    for moment in (floor, *model.changes_under(read, floor, ceiling))
                )
                for read in reads
            )
        yield unless(is_true, f"{reads} at {call['sent']:.3f}: stale is {call['answer']['stale']}")


def expired_commits(history):
    """A commit that got 410 for its snapshot is aborted with `conflict` to anyone who asks."""
    for txn in history.transactions:
        if any(call["status"] == 410 for call in txn.calls):
            is_right = txn.answer.get("reason") == "conflict"
            yield unless(is_right, f"{txn.id} got 410, and then {txn.answer}")


def whole_transactions(history):
    """Without model or timestamps: twins are equal, and money among the poor is constant."""
    for call in history.reads:
        reads, results = call["request"]["reads"], call["answer"]["results"]
        if [read["op"] for read in reads[:2]] == ["kv.get", "doc.get"]:
            yield unless(results[0]["value"] == results[1]["body"], f"torn twins: {results[:2]}")
        if call.get("role") == "wide":
            versions = {result["version"] for result in results if "version" in result}
            counts = {
                abs(r.get("value") or r.get("balance") or 0) for r in results if "body" not in r
            }
            yield unless(len(versions) == len(counts) == 1, f"shards differ: {versions}, {counts}")
        if [read.get("account") for read in reads] == POOR:
            balances = [result["balance"] for result in results]
            is_right = sum(balances) == POOR_FUNDS * len(POOR) and min(balances) >= 0
            yield unless(is_right, f"the poor have {balances}")


def committed_ops(history, name):
    return ((txn, op) for txn in history.commits for op in txn.ops if op["op"] == name)


def last_keys(history):
    return {
        (read["store"], read["partition"], item["key"]): item.get("value", item.get("body"))
        for read, result in history.last_results()
        if read["op"].endswith(".scan")
        for item in result["items"]
    }


def seats_sold_once(history):
    """Without model or timestamps: a seat ends with its one unrefunded buyer, or with none."""
    owners, last = defaultdict(list), last_keys(history)
    for _, op in committed_ops(history, "kv.put"):
        if op.get("if") == "absent":
            owners[addresses(op)[0]].append(op["value"])
    for txn, op in committed_ops(history, "kv.delete"):
        if "if" in op and op["if"]["equals"] in owners[addresses(op)[0]]:
            owners[addresses(op)[0]].remove(op["if"]["equals"])
        elif "if" in op:
            yield f"{txn.id} refunded a seat that its order did not have"
    for seat, orders in owners.items():
        found = [last[seat]] if seat in last else []
        yield unless(orders == found, f"{seat} was sold to {orders}, and holds {found}")


def exact_sums(history):
    """Without model or timestamps: counters and balances end at the sum of the commits."""
    sums, last = Counter(), last_keys(history)
    for read, result in history.last_results():
        if read["op"] == "ledger.balance":
            last[addresses(read)[0]] = result["balance"]
    for _, op in committed_ops(history, "kv.add"):
        if op["partition"] != SCRATCH:
            sums[addresses(op)[0]] += op["delta"]
    for _, op in committed_ops(history, "ledger.transfer"):
        payer, payee = addresses(op)
        sums[payer] -= op["amount"]
        sums[payee] += op["amount"]
    for address, total in sums.items():
        yield unless(last.get(address) == total, f"{address} is {last.get(address)}, not {total}")


def commits_survive(history):
    """After a last kill of every node, the payments and orders are exactly the committed ones."""
    found = Counter(
        (read["account"], item["transaction"], item["amount"])
        for read, result in history.last_results()
        if read["op"] == "ledger.entries"
        for item in result["items"]
    )
    found.update(address for address in last_keys(history) if address[1].startswith("buyer-"))
    expected = Counter()
    for txn, op in committed_ops(history, "ledger.transfer"):
        expected.update([(op["from"], txn.id, -op["amount"]), (op["to"], txn.id, op["amount"])])
    expected.update(addresses(op)[0] for _, op in committed_ops(history, "doc.put") if "if" in op)
    for item in expected.keys() | found.keys():
        yield unless(found[item] == expected[item], f"{item} is there {found[item]} times")


def no_false_acknowledgment(history):
    """What is first sent while its decision group has no majority does not commit meanwhile."""
    for mark in history.lines["no_majority"]:
        for txn in history.transactions:
            if not mark["since"] < txn.sent < mark["at"]:
                continue
            if "only" not in mark or hash_of(txn.id) % mark["groups"] in mark["only"]:
                is_false = txn.outcome == "committed" and txn.known < mark["at"]
                yield unless(not is_false, f"{txn.id} was acknowledged without a majority")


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


def last_seen_holding_nothing(history, txn, shard):
    """When the id was first sent, unless it was stranded in a cut-off or paused coordinator.

    That needs two proofs: the coordinator served nobody, and a complete list of locks lacked the
    id, as did all before it. Then the last such list counts instead.
    """
    sends = (call for call in txn.calls if call["kind"] == "commit")
    stranded_until = min(history.next_served(call["url"], call["sent"]) for call in sends)
    since = txn.sent
    for call in history.lines["locks"]:
        locks = call["answer"].get("locks", [])
        if call["done"] >= stranded_until or any(lock["transaction"] == txn.id for lock in locks):
            break
        if call["status"] == 200 and len(locks) < LOCKS_LISTED:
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


def turned_away(history):
    """Invalid and forbidden requests get their documented problem, and change nothing."""
    for call in history.lines["probe"]:
        status, answer = call["status"], call["answer"]
        if status not in NO_ANSWER:
            is_right = status in call["expected"] and answer.get("status") == status
            is_right &= status not in (400, 413) or bool(answer.get("field"))
            yield unless(is_right, f"{call['name']}: {status} {answer}")
    written = [address for address in last_keys(history) if address[1] == CANARY]
    yield unless(not written, f"requests that were turned away wrote {written}")


def nothing_skipped(history):
    """No shard says that it went on without a commit. Only a wrong `vouch` may cause that."""
    for mark in history.lines["counters"]:
        yield unless(not mark["lost"], f"{mark['life']} lost {mark['lost']} branches")


def nodes_recover(history):
    """No node stops by itself, and after each fault all become ready with no operator."""
    yield from (None for _ in history.lines["fault"])
    yield from (mark["detail"] for mark in history.lines["trouble"])


CHECKERS = [
    one_outcome,
    statuses,
    serial_commits,
    exact_reads,
    real_time,
    true_refusals,
    conflicts_first,
    true_conflicts,
    true_staleness,
    expired_commits,
    whole_transactions,
    seats_sold_once,
    exact_sums,
    commits_survive,
    no_false_acknowledgment,
    takeover_waits,
    outcomes_in_time,
    locks_in_time,
    locks_are_listed,
    sales_resume,
    every_shard_resumes,
    exits_in_time,
    turned_away,
    nothing_skipped,
    nodes_recover,
]


def judge(history):
    """Returns, by checker, the number of cases examined and the list of violations."""
    verdicts = {}
    for checker in CHECKERS:
        cases = list(checker(history))
        verdicts[checker.__name__] = len(cases), [case for case in cases if case]
    return verdicts
