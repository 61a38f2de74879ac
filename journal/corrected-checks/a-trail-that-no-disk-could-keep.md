# The check demanded a trail that no disk could keep

Seed 2000137 of `archive` failed with "every member lacks some of decision-0's log after 0".

| at | what happened |
|---|---|
| 14.39 s | Node 0's disk is full, for over three seconds. It gives up its trail, and at 14.61 s refuses a peer's request for it. |
| 17.07 s | Node 2 is put back on an old disk. |
| 17.41 s | Node 1's disk is full too, and it gives up the last whole copy. |
| by 19.0 s | Each has asked the others for entry 286, and has been refused. All of the log after that entry is kept. |

**That part of the feed is really gone,** so a cursor from before it gets 410. No commit is lost.

**Why the check was wrong.** [The feed](../../docs/backup.md#the-change-feed) is kept only while there is room, and here all three copies were hit at once. Since `4bd49201` the check demanded it of some member whatever the faults.
What the same rule costs an archive is the known issue [`archive-has-gaps`](../bugs/archive-has-gaps.md). A member gives up its files at once, even for a disk that is full for a moment, and does not ask whether its copy is the last.

**The change.** When a disk becomes full while every other member's is full or harmed, the simulator notes the last entry that has a file. A gap that all members share is excused only if it ends by that entry. No node is asked, so no run changes.

**Is it as strict?** It accepts that one state more. What any member lends, all must. A common gap in later entries still fails, and so does any while one disk was sound and had room.

The seed was traced on the nodes of `289dac10`, and passes there with this change. It is in `regressions.txt`. No scripted test reaches this state.

**An independent check,** by a model that read the code and ran nothing, found the old check wrong, and the new one slightly looser than it need be. A member without room removes its files, and the feed is promised only within its room. A run in which some disk always stays sound and has room is judged as before, and a gap that ends after the noted entry still fails. The seed's trace was not repeated.

It accepts more than "that one state", though:

- Any harmed disk counts as keeping nothing, even one with a single flipped bit, or an old one that still has the early files. So does a full disk whose node is down and removes nothing. With two disks full and a bit flipped on the third, a bug that dropped the third's good files would pass. The excuse should cover only entries of which no intact file was left.
- Stretches that survive before an excused gap are not compared between members.

No scripted test holds the excuse to its bounds, and `false_excuses.rs` should have one. If the harm comes after the last disk has filled, nothing is noted, so that order can still fail falsely.

## Narrowed

A member now [keeps its files through a short spell without room](../bugs/full-moment-deletes-the-trail.md), and seed 2000137 passes with no excuse. Without any, one of 405 runs failed: in seed 2000221 all three disks were full while checkpoints passed three of the catalog's entries, and each node then stopped.

So a common gap is now excused only if its last entry never had an intact file on any member's disk, and those disks were once all full or harmed. A gap that only a node's removals have made is not, as `backfill::full_disks_excuse_no_gap_whose_entries_had_intact_files` shows.

**A review** by reading found that this also excused any later gap without a file. The gap must now have begun by the time that room returned. One that then goes on for too long still passes, as does whatever lies before an excused gap. That change has had no review.
