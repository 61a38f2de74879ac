# One store node could stall every coordinator with large messages

**How it showed.** A list of locks that nobody had asked for, of 64 MiB, took gigabytes and seconds to decode on the core thread.

**Cause.** Every peer could send the largest frame, and two bytes of it could become fifty in memory.

**Fix.** Outside its own shard, a store node's frame may have 20 MiB and take 200,000 steps to decode, or it is hung up on. The steps count against its share of the turn, so many smaller messages do no better.
This protects other shards' nodes too. An answer to a read is not decoded if it has twice what a shard may return. And a store node is no longer believed about where other shards' nodes or coordinators have moved.

**Test.** `crates/server/src/network/tests/outsider.rs`, and `more_than_any_read_may_return_is_no_answer`.

**Cost.** A counter in the decoding of votes, whose cost has not been measured.

**Tried and dropped.** A bound on bytes alone. An honest list of locks can have 16 MiB, which is enough for a dishonest one to take 400 MB.

**Checked.** An independent check read the change, ran nothing against it, and found nothing.
