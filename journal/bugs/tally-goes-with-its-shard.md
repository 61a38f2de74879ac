# An outcome rested on a tally in a log that was due to go

**Fixed**, but for one case. **Found** by a review of [tallies](../tallies.md), and reproduced in the simulator. It has not been tried on real processes.

**How it showed.** An id was told "aborted", its decision group went back to old disks, and the id then committed. One shard had logged the count, and that log was gone:

- The shard was itself on old disks. Its newer ones were then put back, as the manual says.
- The shard had been split, and was retired 10 ms after the abort was asked for.

The other shards get the count in turn, one every 100 ms. So the group had to stop before that.

**Cause.** Any shard's leader acknowledged a tally, whatever its phase.

**Fix.** A shard acknowledges none if it has halted, has not served since it booted, or has been replaced by its heirs. It still logs them, and still answers with one that speaks against the asker.

**Cost.** After a power cut, answers wait for the first shard's takeover, by a second at most. If none ends by then, they go out without waiting for a tally, as when all stores are down. This was not measured.

**A wrong guess.** The review suspected a split while the decision group is down. But the catalog seals and retires a parent only while every decision group serves, and an heir takes up the tallies that it was sent during its copy.

**What remains.** Heirs get nothing from the parent itself. If no tally reaches any other shard throughout a split, the evidence goes with the parent. That is a case of [unnoticed-old-majority](unnoticed-old-majority.md).
The last parcel could carry the tallies, which needs a new message. That was not tried.

**Tests.** `tallies::no_outcome_rests_on_a_shard_that_is_on_old_disks` and `no_outcome_rests_on_a_parent_that_is_about_to_be_retired`. Both failed without the fix.
