# A vouch for a false tally ended tallies for good

**Fixed** from cluster version 17, and in full from 18. **Found** by reading, and reproduced in the simulator. It has not been tried on real processes.

**How it showed.** A store that had been taken over named a [tally](../tallies.md) near the highest number. The group halted, and the operator vouched, as advised.
The group then counted on from there, and the count soon stood still. No answer waited any more, and old disks committed an id that had been told "aborted".

**Cause.** A vouch took the shard's number on trust. Terms and timestamps from a shard were already bounded. A place in a feed is never adopted: the shard's is taken back.

| option | verdict |
|---|---|
| Ignore counts above a fixed limit | The liar names the limit, and the group's true counts are then ignored. Not built. |
| Believe only so much more than the log has | Needed, but not enough. The false tally stays in the shard's log, and halts the group after every vouch, even once the store is in honest hands. |
| Log the tallies that were dismissed | That shard would never take another. If an honest count were dismissed, no shard would, and nothing would say so. Not built. |
| Bound the count, and have the shard replace the tally | Chosen. |

**Fix.** One vouch believes 2^48 more than the log has, however often the shard speaks. A shard with more is told to log the group's own tally in place of exactly that one.
The leader first hears from a majority, so that it never overrules a successor. The vouch lasts until the shard has obeyed, as it does while a shard is ahead of its feed.

**Cost.** Nothing without a vouch. Before version 18 no shard can be told, so such a vouch lasts only until that coordinator restarts or another leads. A count that had already run out is not repaired.

**A limit that the model found.** A group is vouched for after a lie, goes back to disks from before it, and is vouched for again. Its count can then be below that of the first vouch's disks. If those are put back too, they excuse what was told since.

**Tests.** `tallies::tallies_still_expose_old_disks_after_a_vouch_for_a_false_one` failed without the fix. `one_vouch_is_enough_for_any_false_tally_and_its_shard_logs_true_ones_again` holds the second half.
