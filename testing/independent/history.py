"""The record, arranged for the checkers."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate

from client import final_outcome
from model import Model

SNAPSHOTS_LAST_S = 60


def unless(is_right, complaint):
    return None if is_right else complaint


def serves_nobody(history, role, since, end):
    """No commit or read that was sent in this role succeeds between the two times."""
    for txn in history.transactions:
        if txn.role == role and since < txn.sent < end:
            is_served = txn.outcome == "committed" and txn.known < end
            yield unless(not is_served, f"{role}: {txn.id} committed")
    for call in history.lines["read"]:
        if call.get("role") == role and since < call["sent"] < call["done"] < end:
            yield unless(
                call["status"] != 200, f"{role}: a read was answered at {call['sent']:.3f}"
            )


class Transaction:
    """All the calls about one id."""

    def __init__(self, txn_id, calls):
        self.id, self.calls = txn_id, calls
        commits = [call for call in calls if call["kind"] == "commit"]
        self.first = min(commits, key=lambda call: call["sent"])
        self.request, self.ops = self.first["request"], self.first["request"]["ops"]
        self.sent = self.first["sent"]
        self.role = self.first.get("role")
        self.pursued = any(call.get("pursued") for call in commits)
        self.finals = sorted(filter(final_outcome, calls), key=lambda call: call["done"])
        self.known = self.finals[0]["done"] if self.finals else math.inf
        self.answer = self.finals[0]["answer"] if self.finals else {}
        self.outcome, self.timestamp = self.answer.get("outcome"), self.answer.get("timestamp")


class History:
    def __init__(self, lines):
        self.lines, calls = defaultdict(list), defaultdict(list)
        for line in lines:
            self.lines[line["kind"]].append(line)
            if "id" in line:
                calls[line["id"]].append(line)
        self.transactions = [Transaction(txn_id, about) for txn_id, about in calls.items()]
        self.by_id = {txn.id: txn for txn in self.transactions}
        self.served = defaultdict(list)  # By coordinator: when each call that it served was sent.
        for kind in ("commit", "read", "resolve"):
            for call in self.lines[kind]:
                if call["status"] in (200, 409):
                    self.served[call["url"]].append(call["sent"])
        for times in self.served.values():
            times.sort()
        committed = (txn for txn in self.transactions if txn.outcome == "committed")
        self.commits = sorted(committed, key=lambda txn: txn.timestamp)
        self.reads = [call for call in self.lines["read"] if call["status"] == 200]
        kept = (mark["seconds"] for mark in self.lines["retention"])
        self.snapshots_last_s = next(kept, SNAPSHOTS_LAST_S)
        self.issued = {}  # By snapshot: a time before it was made.
        for call in (call for call in self.reads if "snapshot" not in call["request"]):
            self.issued.setdefault(call["answer"]["snapshot"], call["sent"])
        for txn in self.commits:
            self.issued.setdefault(txn.timestamp, txn.sent)
        self.model = Model()
        self.refusable = [self.model.commit(t.id, t.timestamp, t.ops) for t in self.commits]

        seen = [(txn.known, position) for position, txn in enumerate(self.commits, 1)]
        seen += [(call["done"], self.position_of(call)) for call in self.reads]
        seen.sort()
        self.seen_at = [at for at, _ in seen]
        self.seen_up_to = [0, *accumulate((position for _, position in seen), max)]
        begun = sorted((txn.sent, before) for before, txn in enumerate(self.commits))
        self.begun_at = [at for at, _ in begun]
        backwards = accumulate((before for _, before in reversed(begun)), min)
        self.begun_after = [*reversed(list(backwards)), len(self.commits)]

    def position_of(self, read):
        return self.model.position(read["answer"]["snapshot"])

    def may_have_expired(self, request, at):
        return at - self.issued.get(request.get("snapshot"), at) > self.snapshots_last_s

    def next_served(self, url, at):
        """When the first call from then on was sent that this coordinator served."""
        index = bisect_left(self.served[url], at)
        return self.served[url][index] if index < len(self.served[url]) else math.inf

    def floor(self, at):
        """The latest position that any client had been shown by then."""
        return self.seen_up_to[bisect_left(self.seen_at, at)]

    def ceiling(self, at):
        """The latest position that includes no commit first sent after then."""
        return self.begun_after[bisect_right(self.begun_at, at)]

    def connected_spans(self):
        """The spans of time in which a majority of every group could reach the others."""
        starts = [-math.inf] + [mark["at"] for mark in self.lines["connected"]]
        ends = [mark["at"] for mark in self.lines["outage"]] + [math.inf]
        return list(zip(starts, ends))

    def last_results(self):
        """Yields each read, with its result, from the last reading of all the data."""
        for call in self.reads:
            if call.get("last"):
                yield from zip(call["request"]["reads"], call["answer"]["results"])
