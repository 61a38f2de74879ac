# Restarts under overwrites filled the disks

**How it showed.** Two replicas were restarted every few seconds while documents were overwritten. Their disks filled, and the third, which had been wiped, never got its copy.

**Cause.** A version expired only once the *process* had watched it for `versions_s`, so with frequent restarts none ever did. Each restart also began a merge again, and had it keep every row until the next checkpoint.

**Fix.** A checkpoint saves how old the recent commits are (`crates/participant/src/mvcc/ageing.rs`). Time spent down does not count, so no wall clock is involved. Merges
[go on where they were](garbage-fills-a-follower.md), with what the checkpoint says may be dropped.

**Tests.** `versions_expire_on_replicas_that_keep_restarting_and_a_copy_ends` in `testing/sim/tests/scripted/cramped.rs`, and `a_merge_goes_on_after_a_restart`. Both fail on the old code. The first report
had no script, so this is the cause that we could reproduce.

**Cost.** A shard's checkpoint has a few hundred bytes more.

**Who tried to break it.** An independent check restarted two replicas in turn every 2 s under overwrites of 20 MB of orders, and wiped the third. Its copy came in every run. But on disks of 800 MB, at about 15 MB/s,
two runs of three ended with writes refused for good. That was [no room to merge](no-room-to-merge.md), which has been fixed since. The same case then passed, in the one run that was made.
