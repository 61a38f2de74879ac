"""For the scripts about gaps in an archive: makes one decision group drop its log, and leaves the other's alone."""

import uuid

from cluster import new_id, require
from disks import order

MASK = 2**64 - 1


def group_of(id, groups):
    """XXH3-64 of the id chooses its decision group."""
    raw = uuid.UUID(id).bytes
    low = int.from_bytes(raw[:8], "little") ^ 0x6782737BEA4239B9
    high = int.from_bytes(raw[8:], "little") ^ 0xAF56BC3B0996523A
    swapped, product = int.from_bytes(low.to_bytes(8, "little"), "big"), low * high
    mixed = (16 + swapped + high + (product ^ product >> 64)) & MASK
    mixed = (mixed ^ mixed >> 37) * 0x165667919E3779F9 & MASK
    return (mixed ^ mixed >> 32) % groups


def fill_the_first_of_two(cluster, megabytes):
    """A group that has logged about 100 of these keeps only what a reader holds."""
    while megabytes > 0:
        if group_of(id := new_id(), 2) == 0:
            reply = cluster.commit(order("bulk"), id=id)
            require(not reply.rejected, f"an ordinary order got {reply}")
            megabytes -= reply.ok
