# One start on empty directories branded the intact disks as lost

**How it showed.** A group's nodes were started before their disks were mounted. With the disks back, every replica said that it had lost data, and the group needed a `vouch`.

**Cause.** A start that found a directory behind its witness erased the witness at once, because the other directory falls behind as soon as this one is used.

**Fix.** It erases the witness only when it *is* about to be used: before the replica claims its seat, votes or acknowledges anything. A group of empty directories never gets that far.
One empty directory in a healthy group does, and the intact disk then catches up by itself.

**Tests.** `a_start_on_empty_directories_leaves_the_intact_ones_as_good_as_they_were` in `testing/sim/tests/scripted/last_copy.rs` fails on the old code. The test after it fails if the witness is never erased.

**What failed.** At first it was erased only before a vote or an acknowledgment. A seed then brought back a disk whose seat had been claimed, and which called itself sound for a moment.

**Cost.** None that we know of.

**Who tried to break it.** An independent check started a minority, a majority or all of a group's nodes on empty directories under load, once or twice, with and without reboots, and put the disks back together or in turn. In 65 rounds on groups of three and five, every group became sound with no operator, no answer was wrong, and none of 10,000 sales was lost.
