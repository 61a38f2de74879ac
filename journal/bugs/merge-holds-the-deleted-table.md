# A merge held a deleted table open

**How it showed.** A replica deleted its table to make room for a copy. A slow step of a merge still had the files open, so the copy filled the disk, and the merge then waited for room for ever.

**Fix.** A replica that is copying begins no step. One that is under way stops at its next row when the table goes, and removes what it has written. The scrub no longer holds a file
between two reads, and offers of the old table are withdrawn. And a copy stops at [half of the reserve](garbage-fills-a-follower.md), so such a step has the room to stop in.

**Tests.** `a_merge_does_not_hold_open_a_table_that_has_been_deleted` in `testing/sim/tests/scripted/cramped.rs`, and one in `crates/storage/src/table/tests/cramped.rs`. Both fail on the old code.

**Cost.** None that we know of.

**Who tried to break it.** An independent check ran faults on small disks. What it found is on [another page](garbage-fills-a-follower.md).
