# Old disks cancelled the sale of an added decision group

**Found by** an [independent check](../runs/breaking-added-groups.md), on f6ec8edd.

**How it showed.** Every shard knew that a new group had joined, but none got the layouts after that. The group sold a seat. Then every coordinator went back to a disk from before the growth.
The old group served without a halt, and `resolve` called the acknowledged sale cancelled.

**Cause.** Only a layout with a date holds up a roll call, and a shard voted for a group that had merely joined. The model takes a shard to have the latest layout.

**Fix** (`may_tell_shard`). A shard drops a new group's prepares until its layout has the switch. That comes at least a second before the date, so as a rule no sale waits.

**What is left** belongs to [a whole group on old disks](unnoticed-old-majority.md). While no shard has the switch, a new group's cancellation can still be forgotten so.
So can a sale, if the only store nodes that have the switch are down.

**Test.** `regrouping_faults::shards_that_lack_the_switch_vote_for_no_sale_that_old_disks_would_cancel`.
