"""The model, exact about the sizes in docs/api.md: where a page ends, and what a row costs."""

import json
from bisect import bisect_right
from collections import defaultdict

from model import position_of

MIB = 2**20
PAGE_BYTES = MIB
ROW_OVERHEAD = 32


def row_bytes(key, value, is_document):
    if is_document:
        size = len(json.dumps(value, separators=(",", ":"), ensure_ascii=False).encode())
    else:
        size = len(value.encode()) if isinstance(value, str) else 8
    return len(key.encode()) + size + ROW_OVERHEAD


class Pages:
    """Gives the very answer, cursor included, that a read must get at a position of `model`."""

    def __init__(self, model):
        self.model = model
        writes = defaultdict(lambda: defaultdict(list))
        for (store, partition, key), versions in model.versions.items():
            for position, value in versions:
                writes[store, partition][position].append((key, value))
        self.writes = {name: sorted(changes.items()) for name, changes in writes.items()}
        self.states = {}

    def visible(self, partition, is_document, position):
        """The rows of a partition by key, each as its value, its version and its bytes."""
        writes, states = self.writes.get(partition, []), self.states.setdefault(partition, [{}])
        count = bisect_right(writes, position, key=position_of)
        for written, changes in writes[len(states) - 1 : count]:
            rows, version = dict(states[-1]), self.model.timestamps[written - 1]
            for key, value in changes:
                rows.pop(key, None)
                if value is not None:
                    rows[key] = value, version, row_bytes(key, value, is_document)
            states.append(rows)
        return states[count]

    def answer(self, read, position):
        if not read["op"].endswith(".scan"):
            return self.model.answer(read, position)
        is_document = read["op"] == "doc.scan"
        rows = self.visible((read["store"], read["partition"]), is_document, position)
        items, examined, last = [], 0, None
        for key in sorted(key for key in rows if key > read.get("after", "")):
            value, version, size = rows[key]
            matches = all(value.get(name) == want for name, want in read.get("where", {}).items())
            is_full = len(items) == read.get("limit", 100)
            if examined > PAGE_BYTES or (is_full and matches):
                return {"items": items, "next": items[-1]["key"] if is_full else last}
            examined, last = examined + size, key
            if matches:
                items.append(
                    {"key": key, "body" if is_document else "value": value, "version": version}
                )
        return {"items": items, "next": None}

    def differs(self, reads, then, now):
        return any(self.answer(read, then) != self.answer(read, now) for read in reads)

    def moments(self, reads, floor, ceiling):
        """The positions between the two at which these reads might answer differently."""
        moments = {floor}
        for read in reads:
            if read["op"].endswith(".scan"):
                writes = self.writes.get((read["store"], read["partition"]), [])
                moments.update(at for at, _ in writes if floor < at <= ceiling)
            else:
                moments.update(self.model.changes_under(read, floor, ceiling))
        return sorted(moments)
