"""A sequential model of the three stores, written from docs/api.md. It keeps every version.

A position counts commits in timestamp order: the state at position n is that after the first n.
"""

from bisect import bisect_right
from collections import defaultdict
from operator import itemgetter

position_of = itemgetter(0)
NOTHING = object()  # Equal to no value.
LEAST, MOST = -(2**63), 2**63 - 1


def merge_patch(target, patch):
    if not isinstance(patch, dict):
        return patch
    merged = dict(target) if isinstance(target, dict) else {}
    for name, value in patch.items():
        if value is None:
            merged.pop(name, None)
        else:
            merged[name] = merge_patch(merged.get(name), value)
    return merged


def addresses(op):
    """What an operation or a point read touches. An account's value is (balance, overdraft)."""
    if "partition" in op:
        return [(op["store"], op["partition"], op["key"])]
    return [(op["store"], op[field], "") for field in ("account", "from", "to") if field in op]


def holds(condition, value):
    if isinstance(condition, dict):
        return value == condition["equals"]
    return condition is None or (value is None) == (condition == "absent")


def carry_out(op, values):
    """Returns the reason to refuse or None, and the new values of the operation's addresses."""
    verb, value = op["op"].split(".")[1], values[0]
    if verb == "open":
        opened = [(0, op.get("overdraft", False))]
        return ("condition_failed", []) if value else (None, opened)
    if verb == "transfer":
        if None in values:
            return "unknown_account", []
        (funds, overdraft), (takings, payee_overdraft) = values
        if funds < op["amount"] and not overdraft:
            return "insufficient_funds", []
        if funds - op["amount"] < LEAST or takings + op["amount"] > MOST:
            return "out_of_bounds", []
        return None, [(funds - op["amount"], overdraft), (takings + op["amount"], payee_overdraft)]
    if not holds(op.get("if"), value):
        return "condition_failed", []
    if verb == "add":
        if isinstance(value, str):
            return "wrong_type", []
        total = (value or 0) + op["delta"]
        in_bounds = op.get("min", LEAST) <= total <= op.get("max", MOST)
        return (None, [total]) if in_bounds else ("out_of_bounds", [])
    if verb == "put":
        return None, [op["value"] if "value" in op else op["body"]]
    if verb == "patch":
        return None, [merge_patch(value, op["body"])]
    return None, [None] if verb == "delete" else []


class Model:
    def __init__(self):
        self.timestamps = []
        self.versions = defaultdict(list)  # By address: (position, value).
        self.keys = defaultdict(set)  # By store and partition.
        self.entries = defaultdict(list)  # By account: (position, entry).

    def position(self, timestamp):
        return bisect_right(self.timestamps, timestamp)

    def get(self, address, position):
        """Returns the value and its version, or two Nones."""
        versions = self.versions[address]
        index = bisect_right(versions, position, key=position_of)
        if index == 0 or versions[index - 1][1] is None:
            return None, None
        written, value = versions[index - 1]
        return value, self.timestamps[written - 1]

    def changes(self, address, after, up_to):
        versions = self.versions[address]
        start, end = (bisect_right(versions, p, key=position_of) for p in (after, up_to))
        return [position for position, _ in versions[start:end]]

    def changes_under(self, read, after, up_to):
        """The positions at which anything that a read covers was written."""
        if read["op"].endswith(".scan"):
            partition = read["store"], read["partition"]
            covered = [(*partition, key) for key in self.keys[partition]]
        else:
            covered = addresses(read)
        return [position for address in covered for position in self.changes(address, after, up_to)]

    def attempt(self, ops, position):
        """Returns the reason, or None, for which each operation fails there, and the writes."""
        reasons, writes = [], {}
        for op in ops:
            touched = addresses(op)
            values = [writes[a] if a in writes else self.get(a, position)[0] for a in touched]
            if isinstance(op.get("if"), dict) and "version" in op["if"]:
                is_met = self.get(touched[0], position)[1] == op["if"]["version"]
                op = op | {"if": None if is_met else {"equals": NOTHING}}
            reason, new_values = carry_out(op, values)
            reasons.append(reason)
            writes.update(zip(touched, new_values))
        return reasons, writes

    def commit(self, txn_id, timestamp, ops):
        """Appends a commit. Returns the reasons for which it should have been refused."""
        reasons, writes = self.attempt(ops, len(self.timestamps))
        self.timestamps.append(timestamp)
        position = len(self.timestamps)
        for address, value in writes.items():
            self.versions[address].append((position, value))
            self.keys[address[:2]].add(address[2])
        for op in ops:
            if op["op"] == "ledger.transfer":
                for own, other, sign in (("from", "to", -1), ("to", "from", 1)):
                    entry = {"transaction": txn_id, "timestamp": timestamp, "memo": op["memo"]}
                    entry |= {"amount": sign * op["amount"], "counterparty": op[other]}
                    self.entries[op[own]].append((position, entry))
        return [reason for reason in reasons if reason]

    def answer(self, read, position):
        """The result of a point read, or the list of all the items that paging would give."""
        kind, verb = read["op"].split(".")
        field = "value" if kind == "kv" else "body"
        if verb == "get":
            return dict(zip((field, "version"), self.get(addresses(read)[0], position)))
        if verb == "balance":
            account, _ = self.get(addresses(read)[0], position)
            return {"balance": account and account[0]}
        after = read.get("after", "")
        if verb == "entries":
            entries = self.entries[read["account"]]
            bounds = self.position(after), position
            start, end = (bisect_right(entries, p, key=position_of) for p in bounds)
            return [entry for _, entry in entries[start:end]]
        partition, items = (read["store"], read["partition"]), []
        for key in sorted(self.keys[partition]):
            value, version = self.get((*partition, key), position)
            wanted = read.get("where", {}).items()
            if key > after and version and all(value.get(k) == v for k, v in wanted):
                items.append({"key": key, field: value, "version": version})
        return items

    def agrees(self, read, position, result):
        expected = self.answer(read, position)
        if isinstance(expected, dict):
            return result == expected
        items = result["items"]
        if len(items) > read.get("limit", 100):
            return False
        return items == (expected if result["next"] is None else expected[: len(items)])
