# One member that never rebooted speaks for a restored group

**Open. Found by** an independent check of suspected losses, on 372662da.

**How it shows.** If most of a decision group is put back on old disks beside a member that never rebooted, it calls a paid order aborted while that order's shard is away.

**Cause.** A group gives up on silent shards as soon as any one member says that it is in use.

**Tried.** [Demanding a majority's word](old-majorities.patch) ended the wrong answer. It is not in this build, because scripted tests of full disks and of slow links then failed, and the second was not traced.

**Test.** `testing/defects/restored-group-calls-a-sale-aborted.py`, which is expected to fail.

The two tests were `cramped::a_follower_that_can_merge_no_more_skips` and `sick::a_leader_behind_a_narrow_link_with_a_second_of_queue_is_replaced`. The first failed for 3 of 12 offsets of its start, and seems to be a gap of its own:
a follower with 165 layers, no room and an empty memtable never counts as stuck in `note_if_stuck`.
