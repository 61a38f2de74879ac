# Homes for leaders

## The problem

One cluster over three regions lost nothing with any of them. But `init` spread its leaders over all three, and the placement policy took distance for illness, so they left, were handed back, and left again.
With c05bddb9 behind delaying proxies, at round trips of 12, 60 and 70 ms, a checkout took 127 ms. Sorting every group's members by hand gave 49. Throughput also collapsed once calls took 250 ms, as they nearly do without the nearest region.

## The design

The layout lists zones as *homes*, and members are ranked by them (`crates/model/src/layout/ranks.rs`). Ranks set the order in which followers stand, and who has a claim to the group (`crates/node/src/placement/precedence.rs`).
It is only a preference, and no rule of safety reads it, so it has no model.

| question | choice | what lost |
|---|---|---|
| Who is first within a home? | It is dealt out, group by group | The place in the group is even only for `init`'s rotations on equal zones. To reorder members would change their seats, which disks record. |
| Who gets a group back? | Any member of a better home, or the first of the leader's own. Each has its own probation | With one preferred leader, a group that the far region had won stayed there while the first home was away. |
| How is distance left out? | The first 250 ms of a round trip to another zone are excused | Subtracting the least round trip would have kept more evidence. But when one route gets slower, the region that does not use it looks best, and that is the far one. |
| What do windows grow by? | Four times the least round trip to a majority in the last 30 to 60 s | The usual round trip includes queues, so windows would feed on themselves. |
| A standby in a second region? | No | A forced switch loses acknowledged sales, and it needs an importer, a fence and a way back. |

So a leader whose link to other zones gains up to 250 ms now stays, if there are homes.

## The trips in a row

With every leader at home, votes are local, and a checkout waits for the nearest other region three times. **None could go without a promise**, so 25 ms at a round trip of 12 is missed.

| trip | what needs it | why it cannot overlap the next |
|---|---|---|
| The timestamp | A shard's leader that was resumed from a snapshot is exposed only by the notaries, after its last vote | The decision's entry is the commit point. A commit that was logged before that answer could not be taken back. [That overlap was built once, and undone](timestamps-beside-the-votes.md). |
| The decision | Outlasting the home's disks | |
| The tally | A decision group on old disks must not deny what it has told | A tally that was logged beside the entry may count outcomes that a crash has rightly lost, and the next leader would halt. |

Two trips are conceivable: followers in the second region could learn among themselves that an entry is replicated, and have a shard's replica there log the tally. Tallies would then leave the shards' Raft logs, and need a new model. That was not built.

Four things waited for more than those three:

- A leader put off the round that counts its own sync, when its followers would make a majority without it. For a shard that is the far region.
- Commits waited for a parcel's tenth holder, who is far, until parcels paused. None is made now, so a stretched cluster saves no bytes.
- Only three entries could be under way, so they left in bunches.
- So could only eight batches of timestamps.

Endorsements needed no change, since the last batch's quickest members are asked. Nor did the choice of talliers.
