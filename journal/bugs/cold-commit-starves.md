# A large commit starved on a cold cache

**How it showed.** While the page cache was under pressure, a commit with thousands of conditions, or with a thousand reads, got `busy` every time.

**Cause.** A branch starts again at each cache miss, and it kept nothing that had been fetched. So it ended only if all of its blocks were cached at one
moment. And it stopped at the first of its *reads* that missed, so it found those one at a time, from the first each time.

**Fix.** A fetch leaves its pieces with the branch that asked for them, until that branch ends (`crates/storage/src/table/pins.rs`). The branch is still
evaluated afresh, and a run never changes, so nothing that is pinned can be stale. After a miss among its reads it goes on to find the others, as it
already did among its operations.

The room is reserved before the fetch, in the leader's memory for unfinished requests. One branch may pin 48 MiB. All pins together are one flow of that
memory, so they take at most half of what requests leave free, which is 64 MiB on an idle shard. A branch that finds no room is not refused: it first drops
the pins that its last evaluation did not use, and leaves the rest of its pieces to the page cache, as before.

**Tests.** In the simulator, `cold::a_branch_commits_though_its_blocks_are_never_all_in_the_page_cache` and
`cold::a_transactions_cold_reads_are_fetched_together_and_a_stale_one_is_found`. In the table, `lookups_that_start_again_miss_each_piece_once_and_keep_within_their_room`.

**Cost.** While many branches wait for the disk, other requests may have only half as much memory to queue in. A warm lookup asks one empty map more. No format changes.

**What remains.** A branch whose blocks come to more than its room still needs the page cache for the rest. Blocks are about 4 KiB and a large value has its own, so
within the default limits that takes very large neighbours or older versions, or many such branches at once.

**Not built.** A branch could keep its progress instead. It would then have to hold its keys, and the long branches' slot, for as long as the disk takes.

An independent check evicted the files every 50 ms under 12 MB of scans as conditions, three commits of 4,000 conditions at once, and a false condition or a stale read
at the start, in the middle and at the end. All were answered truly within 0.6 s, with no election, and the largest node took 151 MB.
