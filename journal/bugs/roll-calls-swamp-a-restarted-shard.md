# Roll calls kept a restarted shard from electing a leader

**Fixed.** **Found** on real processes, by [an attempt to break parcels](../runs/breaking-parcels.md), which have no part in it.

**How it showed.** The three replicas of a busy shard and five coordinators were killed, and started again. The shard's nodes then answered nothing, not even `status`, until the run was ended over a minute later. No answer was wrong.

**Cause.** After a coordinator's restart, every replica of every decision group asks a shard that has no leader for its place, every 75 ms. With eleven groups of twelve that is 1,760 questions a second.
For each of them, a shard's replica unpacked the entries that it had not applied, and that log had 2 MB. So it never got to the end of its messages. Only a leader would have applied the entries and ended the questions.

**Fix.** It reads those entries once for each end of its log: `crates/participant/src/unapplied.rs`. The simulator had not charged for that work, and now does.

**Tests.** `unapplied::a_shard_that_restarts_with_a_large_entry_is_not_kept_from_electing_by_roll_calls`, and the planted bug `unapplied-entries-read-for-each-question`.
