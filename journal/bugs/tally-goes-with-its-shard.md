# An outcome rested on a tally in a log that was due to go

**Fixed**, and for its last case from cluster version 18. **Found** by a review of [tallies](../tallies.md), and reproduced in the simulator. It has not been tried on real processes.

**How it showed.** An id was told "aborted", its decision group went back to old disks, and the id then committed. One shard had logged the count, and that log was gone:

- The shard was itself on old disks. Its newer ones were then put back, as the manual says.
- The shard had been split, and was retired 10 ms after the abort was asked for.

The other shards get the count in turn, one every 100 ms. So the group had to stop before that.

**Cause.** Any shard's leader acknowledged a tally, whatever its phase.

**Fix.** A shard acknowledges none if it has halted, has not served since it booted, or is sealed for its heirs. It still logs them, and still answers with one that speaks against the asker.

**Cost.** After a power cut, answers wait for the first shard's takeover, by a second at most. If none ends by then, they go out without waiting for a tally, as when all stores are down. This was not measured.

**A wrong guess.** The review suspected a split while the decision group is down. But the catalog seals and retires a parent only while every decision group serves, and an heir takes up the tallies that it was sent during its copy.

**The last case.** Heirs got nothing from the parent itself. If no tally reached any other shard throughout a split, the evidence went with the parent.
Now the parcel that has the seal has the parent's tallies too, and the heir logs them in the same entry. After a merge it has the higher of its parents'.

That alone leaves a gap, as `testing/models/inherited_tallies.py` shows: the parent acknowledged tallies until it heard that it was replaced. Now it stops at its seal.
Nor does a parent's new leader acknowledge any before it serves, since it may not have heard of the seal, and only its fence cancels that. A leader that has heard nothing of the whole split [still does](unnoticed-old-majority.md#what-remains).

The other option was to keep the parent until some other shard has each group's tally. A split would then wait for links that it does not need, so that was not built.
The cost is that answers wait for another shard while the parent is sealed, 20 to 60 ms once, or for the heirs if there is no other.

**Tests.** `tallies::no_outcome_rests_on_a_shard_that_is_on_old_disks` and `no_outcome_rests_on_a_parent_that_is_about_to_be_retired`. Both failed without the fix.
`a_parent_is_kept_while_no_other_shard_has_its_tally` was an expected failure, and is otherwise unchanged, name included. `no_outcome_rests_on_a_parent_that_is_sealed` and the test after it hold the gap shut.
