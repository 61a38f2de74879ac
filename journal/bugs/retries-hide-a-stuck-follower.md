# Retries hid a follower that was stuck on a full disk

**Found by** `cramped::a_follower_that_can_merge_no_more_skips`, when [another fix](restored-group-calls-a-sale-aborted.md) shifted its timing.

**How it showed.** A follower with 165 layers, no room and an empty memtable had not asked for a copy after 20 s. It should after 10.

**Cause.** Each new try at a compaction begins with a checkpoint. With nothing to flush that succeeds, counted as progress, and set the count back.

**Fix.** Such a checkpoint is no progress (`cannot_merge`). It costs nothing. Two wrong guesses came first: that the follower did not count as having too many layers, or as lacking room to merge.

**Test.** `cramped::so_does_one_that_has_nothing_to_flush`.

That test replaced a sweep of eleven timings, in `a173977a`. A review noted that nothing records whether one of those had failed.
