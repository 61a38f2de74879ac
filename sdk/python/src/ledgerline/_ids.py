"""New transaction ids.

An id's hash chooses the decision group that decides it. While some group is down, the coordinators
say so with each answer, and an id that nobody has seen yet is drawn again until it avoids it.
"""

import os
import uuid

from ._clock import Clock

DECIDING_HEADER = "ledgerline-deciding"
_MASK = 2**64 - 1


def new_id() -> str:
    """A fresh transaction id: a UUIDv7. Save it before `commit(id=...)` to survive a crash.

    A client's own `new_id` is better. It avoids the decision groups that are down, and is never
    dated ahead of the cluster. This one is so dated only once some client has had an answer.
    """
    return _new_id_at(Clock.of_any_client().date_ms())


def _new_id_at(date_ms: int) -> str:
    date, rest = f"{date_ms:012x}", os.urandom(10).hex()
    variant = "89ab"[int(rest[0], 16) % 4]
    return f"{date[:8]}-{date[8:]}-7{rest[1:4]}-{variant}{rest[4:7]}-{rest[8:]}"


def new_id_among(deciding: str, clock: Clock | None = None) -> str:
    """`deciding` has a 1 for each decision group that has a leader, and a 0 for each other."""
    date_ms = (clock or Clock.of_any_client()).date_ms()
    while True:
        id = _new_id_at(date_ms)
        if "1" not in deciding or deciding[_xxh3(uuid.UUID(id).bytes) % len(deciding)] == "1":
            return id


def date_ms_of(id: str) -> int:
    return uuid.UUID(id).int >> 80


def is_same_id(told: object, asked: str) -> bool:
    """The cluster takes any spelling of a UUID, and answers with the usual one."""
    try:
        return told == asked or told == str(uuid.UUID(asked))
    except ValueError:
        return False


def _xxh3(sixteen_bytes: bytes) -> int:
    """XXH3-64 for this one length, which is not worth a compiled dependency."""
    low = int.from_bytes(sixteen_bytes[:8], "little") ^ 0x6782737BEA4239B9
    high = int.from_bytes(sixteen_bytes[8:], "little") ^ 0xAF56BC3B0996523A
    swapped, product = int.from_bytes(low.to_bytes(8, "little"), "big"), low * high
    mixed = (16 + swapped + high + (product ^ product >> 64)) & _MASK
    mixed = (mixed ^ mixed >> 37) * 0x165667919E3779F9 & _MASK
    return mixed ^ mixed >> 32
