# A shard's last replica was replaced by one that copies from itself

**Fixed.** Seed 325335306495 of `upheaval` found it, and is its test. No answer was wrong.

**Cause.** A replica reported that it was its shard's last, and then died. With a wait of a few seconds before a replacement, the catalog still had that report when the wait ended.
So it gave the member to a spare, and named that same member as the source of its [first copy](../healing-from-the-last-replica.md).

**Fix.** A member that has been away for the whole wait is no survivor. That costs nothing.
