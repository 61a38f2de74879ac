# A resumed leader can leave its group without a leader

**This is open** where the hypervisor says nothing, and [closed where it tells](../asking-the-hypervisor.md). It has lost no outcome in any test.

**How it shows.** A leader is resumed from a snapshot of its memory. One follower has entries of its first life, and the other has entries of its second at the same positions. Nobody is then elected, and vouching does not help.
An independent check tried 288 such histories, which differed in timing and in the number of entries. In 216 the group waited for an operator.

**Cause.** Either life's entries may have been acknowledged, and no replica knows which. So the two followers refuse each other's votes, and the former leader does not stand.
Before [the fix for a lost sale](second-life-wins-an-election.md) it did stand, and 48 of those 216 recovered. It cannot tell them from the history in which that loses a sale, so the fix was kept.

**What to do.** See [the recovery page](../../docs/recovery.md#after-a-leader-was-resumed). Its first two steps were tried in the simulator alone, where they worked in 36 runs of 36.

**Tried.** Nothing further. `status` could at least name the two histories, as it does for [old disks](two-histories-share-a-term.md).

**Expected to fail:** `resumed::a_group_elects_a_leader_though_each_follower_has_entries_of_another_life`.
