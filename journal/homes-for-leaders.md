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

## What each change gains by itself

These are from the scripts in `testing/sim/tests/scripted/regions.rs`, with one change taken out at a time. Waits are the median and the p99 in ms, at 2,000 checkouts a second.

| without | nearest region at 12 ms | at 70 ms |
|---|--:|--:|
| Nothing: six coordinators, and twelve | 41.6/43.4, 41.4/43.0 | 215/217, 215/217 |
| More than three entries under way. They leave in bunches | 45.0/51.3 | 246/283 |
| More than eight batches of timestamps | 41.7/44.4 | 236/273 |
| Making no parcel whose tenth holder is far, with twelve | 41.7/59.5 | |
| Counting only near followers when a leader puts off the round for its own sync | No change | No change |

- The last row was a wrong guess, at this load. It stays for shards that log large batches all the time, where a tally would wait for the far region. No test shows that.
- Without the excuse for distance, a home in the far region never gets its leaders. Without ranks in elections, the far region wins some.
- Endorsements and the choice of talliers needed no change, since both go by who was last the quickest.
- Clients' windows were tried alone only in their unit test. Calls of 330 ms carry 2 a millisecond without the allowance, and all 40 that are offered with it.
- With twelve coordinators, losing the home pauses sales for 0.97 s, and with six for 0.90.

## On real processes

`testing/drills/regions.py` ran on four cores of a machine whose load was 80 to 160, with a build from just before the changes to piles. All but the first run kept their data in memory. Every audit was clean.

| | runs | goal |
|---|---|---|
| Median checkout in east, ms | 83, 69, 68, 67. The quickest took 40 | Under 50: **not shown** |
| The same with no homes, and with no delays | 100; 17 and 15, of which the quickest took 4 | |
| Pause when east falls silent, s | 0.58, 0.93 | 1.5 |
| A move to mid and back, s | 2.9 to 3.8, pausing for 0.20 to 0.24 | 10, pausing under 1 |

A bare round trip to mid took 13.5 ms. The rest of the gap to the simulator is probably waits for a core, since each trip needs three followers and a proxy to run. A quiet machine has not been tried.

**With twelve coordinators, one whole run missed by far.** Its median was 608 ms, and its moves took 16 and 29 s, pausing for up to 1.55. Later in that run the losses paused for at most 0.65 s, and checkouts took 64 ms without west.
A second run of only the first seconds gave 73 ms, with a bare round trip of 17. The first kept no logs, and a compiler ran beside it. Starved nodes or a full proxy would explain it, but the cause is unknown.

[Later runs](runs/breaking-regions-and-speed-work.md) found most of the gap in the proxies, which used Nagle's algorithm, and the long moves in leaders that rested.

For capacity, each region had one core, and the generator and the proxies shared the fourth. It is one run.

| buyers a second | 3,000 | 6,000 | 9,000 | 12,000 | 15,000 | 18,000 |
|---|--:|--:|--:|--:|--:|--:|
| Bought, with every region | 2,867 | 5,778 | 8,764 | 11,555 | 13,935 | 16,754 |
| Median, and gave up | 90, 0 | 105, 1 | 471, 12 | 1,015, 208 | 8,536, 210 | 454, 0 |
| Bought, without east | 2,855 | 5,751 | 8,644 | 9,302 | 8,936 | 10,065 |
| Median, and gave up | 256, 0 | 328, 1 | 820, 257 | 2,459, 9,576 | 9,229, 22,317 | 9,798, 29,161 |

There is no cliff at 250 ms. The drill first took the best step in which nobody gave up, which gave 16,754 against 2,855: a last step that drained after the load had ended, and one buyer in 23,000.
After seeing that, it was changed to stop at the first step with a median of a second, or with 1% giving up. That gives 8,764 against 8,644, but 12,000 failed by only 15 ms. So between three quarters and all of the capacity is left, and the steps are too coarse to say more.
