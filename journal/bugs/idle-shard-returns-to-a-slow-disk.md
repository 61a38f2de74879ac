# An idle shard went back to a leader with a slow disk

**How it showed.** `slog` seed 771100000723 ended with "not met 60s later either: seats-1 has no leader". We first blamed [the eras of histories](history-of-the-wrong-era.md), but the seed still failed with that fix.
The 60 s were those of another shard, which was rightly waiting for an operator. This one was without a leader for 210 ms, at the very deadline.

**Cause.** It was being handed back to its preferred leader, whose every write took 104 ms. That replica had been sent a trial entry, as an idle group's heir is.
But a disk's delay is averaged over a round of 200 ms, and a shard's is divided by three. One slow write in an idle round was too little to fail its probation.

**Fix.** A replica also reports what its last write took. Two rounds after the trial, that must be within twice the leader's and 40 ms, or the probation begins again (`crates/node/src/placement/policy.rs`).
To demand it in every round would never try a mended disk again, since an idle group writes nothing else.

**Tests.** The seed, which runs the same way up to that moment, and `an_idle_group_goes_back_only_to_a_disk_that_wrote_about_as_quickly_as_the_leaders`.
