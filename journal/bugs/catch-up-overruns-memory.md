# A follower that caught up overran its memory

**How it showed.** A follower came back after 2 GB of rows that compress well. It went far over its budget, and with one late flush [it aborted](catch-up-aborts-follower.md).

**Cause.** A full memtable held back the *arrival* of entries, but not their applying. Entries are compressed, so a short log can hold gigabytes of rows.

**Fix.** Applying waits too, whether the entries come from the leader, from an archive or from the replica's own log after a restart. A follower that has a full log still to
apply takes no more. A start no longer keeps the padding of the log's frames in memory, and frees each frame once it has been read.

**Tests.** `testing/sim/tests/scripted/memory.rs`. Two fail on the old code, and a third holds an overloaded shard to each of its bounds. In the scripts, the follower took 312 MB of 1,073 and 234 MB of 2,147.

**Cost.** A follower catches up no faster than it can flush, and one that is elected meanwhile serves later.

**Does a leader's memory have a bound as its data grows?** All but one part does. It rose from 259 to 434 MB [over 13 GB](../runs/benchmarks.md#a-shard-that-grows-and-a-replica-that-was-away) because its
cache of indexes was still filling. That stops at its share of the budget, as the third test shows with a small one, and as the run with 832 MiB suggests. The exception is each file's summary, at about a
thousandth of the data, or 1 GB for each TB. The budget does not count it. This is from reading the code and those runs: no larger run was made.

**Who tried to break it.** An independent check read it, and found nothing. In its runs under faults, no node took over 329 MB.

A later independent check had a follower catch up on 1.5 GB with syncs of 400 ms, killed it twice on the way, and then killed the leader. It caught up, and took at most 326 MB of its 1,073.
