# A compaction made the table larger

**How it showed.** Another program took a shard's disks to 86% for a moment. Each leader in turn compacted, filled its own disk in mid-merge, and the shard refused writes for good.

**Cause.** A table that is read often is written with LZ4, which can take twice the room of Zstandard. But a merge's room is reckoned as if it wrote no more than it read.

**Fix.** Each step of a merge uses Zstandard unless the disk has room for a second copy of the table. The other rules for a full disk are on [another page](garbage-fills-a-follower.md).

**Test.** `a_table_that_is_read_often_does_not_grow_in_a_merge` in `crates/storage/src/table/tests/cramped.rs` fails on the old code.

**Cost.** On a disk that is over half full, a leader spends longer on each block that it reads.

**Who tried to break it.** An independent check ran faults on small disks. What it found is on [that page](garbage-fills-a-follower.md) too.
