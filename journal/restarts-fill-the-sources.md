# Restarts under overwrites filled the disks

**How it showed.** Two replicas were restarted every few seconds while documents were overwritten. Their disks filled, and the third, which had been wiped, never got its copy.

**Cause.** A version expired only once the *process* had watched it for `versions_s`, so with frequent restarts none ever did. Each restart also began a merge again, and had it keep every row until the next checkpoint.

**Fix.** A checkpoint saves how old the recent commits are (`crates/participant/src/ageing.rs`). Time spent down does not count, so no wall clock is involved. Merges
[go on where they were](garbage-fills-a-follower.md), with what the checkpoint says may be dropped.

**Tests.** `versions_expire_on_replicas_that_keep_restarting_and_a_copy_ends` in `testing/sim/tests/scripted/cramped.rs`, and `a_merge_goes_on_after_a_restart`. Both fail on the old code. The first report
had no script, so this is the cause that we could reproduce.

**Cost.** A shard's checkpoint has a few hundred bytes more.

**Who tried to break it.** No independent check has tried it yet.
