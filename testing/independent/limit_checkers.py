"""The checkers of the record that `limits.py` makes. They yield as those in `checkers.py` do."""

from collections import Counter

import checkers
from history import unless
from sizes import Pages


def outline(result):
    if "items" not in result:
        return str(result)[:80]
    return f"{len(result['items'])} items, next {result['next']!r:.40}"


def exact_pages(history, pages):
    """Every answer is the one that the documented rule gives, down to where its page ends."""
    for call in history.reads:
        for read, result in zip(call["request"]["reads"], call["answer"]["results"], strict=True):
            due = pages.answer(read, history.position_of(call))
            yield unless(result == due, f"{read} gave {outline(result)}, not {outline(due)}")


def validated_pages(history, pages):
    """A commit meets its conditions, and its reads would have answered just as they did."""
    for before, (txn, reasons) in enumerate(zip(history.commits, history.refusable)):
        if reasons:
            yield f"{txn.id} committed despite {reasons}"
        if reads := txn.request.get("reads"):
            then = history.model.position(txn.request["snapshot"])
            yield unless(not pages.differs(reads, then, before), f"{txn.id} missed a change")


def differences(history, pages, request, sent, done):
    """Whether the request's reads differ from its snapshot, at each moment of the call."""
    then = history.model.position(request["snapshot"])
    for moment in pages.moments(request["reads"], history.floor(sent), history.ceiling(done)):
        yield pages.differs(request["reads"], then, moment)


def exact_staleness(history, pages):
    """`stale`, true or false, was so at one instant of the call."""
    for call in (call for call in history.reads if "snapshot" in call["request"]):
        stale = call["answer"]["stale"]
        is_right = stale in differences(history, pages, call["request"], call["sent"], call["done"])
        yield unless(is_right, f"the read at {call['sent']:.3f} says stale: {stale}")


def exact_conflicts(history, pages):
    """`conflict` needs a read that differed during the call. Blaming an operation needs reads that
    did not, unless conditions go first."""
    for txn in (txn for txn in history.transactions if "reads" in txn.request):
        reason = txn.answer.get("reason")
        seen = differences(history, pages, txn.request, txn.sent, txn.known)
        if reason == "conflict" and not history.may_have_expired(txn.request, txn.known):
            yield unless(True in seen, f"{txn.id} met a conflict, but its reads were good")
        elif reason in checkers.TRUE_OF_DATA and not txn.request.get("conditions_first"):
            yield unless(False in seen, f"{txn.id} got {reason}, but its reads had changed")


def true_limits(history, _):
    """What is over a limit never succeeds, and nothing else is refused for its size."""
    for txn in history.transactions:
        reason = txn.answer.get("reason")
        if txn.role == "over":
            is_right = reason in {"too_large"} | checkers.WORTH_A_NEW_TRY
            yield unless(is_right, f"{txn.id} is over a limit, and got {txn.answer}")
        elif txn.role == "under" or reason == "too_large":
            yield unless(reason != "too_large", f"{txn.id} is within the limits, but too_large")
        if txn.first["status"] not in (200, 409, 410, *checkers.NO_ANSWER):
            yield f"{txn.id} got {txn.first['answer']}"
    for call in history.lines["read"]:
        due = 413 if call.get("role") == "over" else 200
        is_expired = call["status"] == 410 and history.may_have_expired(
            call["request"], call["done"]
        )
        if call["status"] not in checkers.NO_ANSWER and not is_expired:
            if call.get("role") or call["status"] != due:
                yield unless(call["status"] == due, f"read at {call['sent']:.3f}: {call['status']}")


def one_content(history, _):
    """Of two contents under one id, only one is ever told that it committed, and that one is
    stored. Only the other is told that the id was used."""
    for mark in history.lines["rivals"]:
        outcome, replies = mark["outcome"], mark["replies"]
        told = {side for side, status, _ in replies if status == 200}
        refused = {side for side, status, _ in replies if status == 422}
        finals = [answer for _, status, answer in replies if status in (200, 409)]
        is_right = all(answer == outcome for answer in finals)
        if outcome["outcome"] == "committed":
            winners = [side for side in (0, 1) if told <= {side} and side not in refused]
            is_right &= any(mark["stored"] == mark["bodies"][side] for side in winners)
        else:
            is_right &= mark["stored"] is None
        yield unless(is_right, f"rivals: {mark}")


def shared(checker):
    return checker.__name__, lambda history, _: checker(history)


OWN = [exact_pages, validated_pages, exact_staleness, exact_conflicts, true_limits, one_content]
SHARED = [checkers.one_outcome, checkers.real_time, checkers.true_refusals, checkers.exact_sums]


def judge(history):
    """By checker, the number of cases and the violations, and then the outcomes that were seen."""
    pages, verdicts = Pages(history.model), {}
    for name, checker in [*((own.__name__, own) for own in OWN), *map(shared, SHARED)]:
        cases = list(checker(history, pages))
        verdicts[name] = len(cases), [case for case in cases if case]
    outcomes = Counter(txn.answer.get("reason") or txn.outcome for txn in history.transactions)
    return {"verdicts": verdicts, "outcomes": outcomes}
