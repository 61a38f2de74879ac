"""Each checker yields one item for each case that it examines: None, or what is wrong."""

from collections import Counter, defaultdict

import deadlines
from client import final_outcome, hash_of
from history import serves_nobody, unless
from model import addresses
from workload import CANARY, POOR, POOR_FUNDS, SCRATCH

TRUE_OF_DATA = {
    "condition_failed",
    "insufficient_funds",
    "out_of_bounds",
    "unknown_account",
    "wrong_type",
}
WORTH_A_NEW_TRY = {"conflict", "busy", "unavailable", "cancelled"}
NO_ANSWER = (0, 503, 504)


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
    """A read at an earlier snapshot says whether it would now answer differently. A page that has
    a next one is sure to differ only if its own items do."""
    model = history.model

    def is_same(read, result, then, moment):
        end = len(result["items"]) if result.get("next") is not None and "limit" in read else None
        before, after = model.answer(read, then), model.answer(read, moment)
        return before == after if end is None else before[:end] == after[:end]

    for call in history.reads:
        reads = call["request"]["reads"]
        if "snapshot" not in call["request"]:
            continue
        then, floor = history.position_of(call), history.floor(call["sent"])
        ceiling = history.ceiling(call["done"])
        if call["answer"]["stale"]:
            is_true = any(model.changes_under(read, then, ceiling) for read in reads)
        else:
            is_true = all(
                any(
                    is_same(read, result, then, moment)
                    for moment in (floor, *model.changes_under(read, floor, ceiling))
                )
                for read, result in zip(reads, call["answer"]["results"])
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


def misled_reads(history):
    """The reads that only a deposed leader could have answered."""
    for mark in history.lines["deposed"]:
        for call in history.lines["read"]:
            is_within = mark["since"] < call["done"] < mark["at"]
            if is_within and call.get("role") == "deposed" and call["url"] in mark["urls"]:
                yield call


def deposed_leaders(history):
    """Without the model: a read that only a deposed leader could answer misses no commit that is
    in its snapshot, or that was acknowledged before it, if it is fresh."""
    writes = defaultdict(list)
    for txn in (txn for txn in history.commits if txn.role == "deposed"):
        for op in txn.ops:
            writes[addresses(op)[0]].append(txn)
    for call in misled_reads(history):
        missed = []
        if call["status"] == 200:
            (read,), (result,) = call["request"]["reads"], call["answer"]["results"]
            is_fresh = "snapshot" not in call["request"]
            missed = [
                txn.id
                for txn in writes[addresses(read)[0]]
                if txn.timestamp > (result["version"] or "")
                if txn.timestamp <= call["answer"]["snapshot"]
                or is_fresh
                and txn.known < call["sent"]
            ]
        yield unless(not missed, f"the read at {call['sent']:.3f} misses {missed}")


def old_disks_serve_nobody(history):
    """A shard whose disks have all gone back answers nothing. After a reboot, it says that it has
    halted, which also shows that `never_halts` can see a halt."""
    for mark in history.lines["old_disks"]:
        since, end = mark["since"], mark["at"]
        yield from serves_nobody(history, "old_disks", since, end)
        halted = {halt["shard"] for halt in history.lines["halt"] if since < halt["at"] <= end}
        for shard in mark["shards"] if mark["rebooted"] else []:
            yield unless(shard in halted, f"{shard} did not halt on its old disks")


def never_halts(history):
    """No node logs a halt or a panic, unless all the disks of its shard had been made old."""
    yield from (None for _ in history.lines["fault"])
    for halt in history.lines["halt"]:
        is_due = any(
            halt["shard"] in mark["shards"] and mark["since"] < halt["at"] <= mark["at"]
            for mark in history.lines["old_disks"]
        )
        yield unless(is_due, halt["line"])


def replicas_agree(history):
    """In the end the three replicas of each group reach one position, with the same data."""
    for mark in history.lines["digests"]:
        states = {(answer.get("applied_index"), answer.get("digest")) for answer in mark["answers"]}
        yield unless(len(states) == 1 and (None, None) not in states, f"{mark['group']}: {states}")


def bench_is_clean(history):
    """The benchmark that ran beside these clients, if one did, passed its own audit."""
    for mark in history.lines["bench"]:
        yield unless(mark["code"] == 0, f"the benchmark failed: {mark['output'][-250:]}")


def limits_hold(history):
    """The clients at the limits, if there were any, had cases for each checker and no violation."""
    for mark in history.lines["limits"]:
        for name, (cases, violations) in mark["verdicts"].items():
            yield unless(cases, f"{name} had nothing to judge")
            yield from (f"{name}: {violation}" for violation in violations)


def ids_avoid_lost_groups(history):
    """Two seconds after a decision group has lost its majority, coordinators make no id for it."""
    for mark in history.lines["ids_drawn"]:
        yield unless(mark["ids"], "no coordinator made an id")
        for txn_id in mark["ids"]:
            is_lost = hash_of(txn_id) % mark["groups"] == mark["lost"]
            yield unless(not is_lost, f"{txn_id} was made for a group with no majority")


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
    deposed_leaders,
    old_disks_serve_nobody,
    never_halts,
    replicas_agree,
    bench_is_clean,
    limits_hold,
    ids_avoid_lost_groups,
    deadlines.takeover_waits,
    deadlines.hand_backs_wait,
    deadlines.leaders_return,
    deadlines.catalog_is_needed,
    deadlines.outcomes_in_time,
    deadlines.resends_in_time,
    deadlines.locks_in_time,
    deadlines.locks_are_listed,
    deadlines.sales_resume,
    deadlines.every_shard_resumes,
    deadlines.exits_in_time,
    deadlines.doubtful_groups_wait,
    deadlines.drained_nodes_follow,
    deadlines.failed_disks_stop_nodes,
    deadlines.expired_at_once,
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
