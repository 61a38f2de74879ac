# A replica on an empty disk cancelled a split

**Found by** an independent check of storage and copies.

**How it showed.** A follower of an idle shard came back on an empty disk. After 3 s, `shard split` failed because "the copy fell too far behind".

**Cause.** A replica was held only against its own log, so an empty one was current. It supplied its empty table at the log's very first point. Only the leader can finish a copy, and it keeps no entries from before the split began.

**Fix.** A replica supplies only with [a whole table](split-copies-a-deleted-table.md), which includes that it is sound.

That was not enough. A sound follower that takes no entries, as on a full disk, has applied all of its own log too, and cancelled the split in the same way though it was one entry behind.
So the 64 entries are now counted from the end of the *leader's* log, which every message carries. And a replica begins a copy only once it has applied all that the leader had when the heir asked.
At first it went by what it had last heard of that. The story `attrition` then cancelled a split through a follower that had just been cut off. So it now waits for a message that the leader sent after the request.

**Cost.** A follower begins up to two heartbeats later.

**Tests.** `estates::a_replica_on_an_empty_disk_cancels_no_split` and `estates::a_replica_that_takes_no_entries_cancels_no_split`, with the planted `empty-disk-supplies-an-heir` and `laggard-supplies-an-heir`.
Also `estates::nor_does_one_that_has_just_been_cut_off`, with `cut-off-follower-supplies-an-heir`.

**The script** still has an heir ask the emptied follower first. That is silent until it has caught up.
