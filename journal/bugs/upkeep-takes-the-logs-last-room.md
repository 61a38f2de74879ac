# Upkeep took the last room of a log that could not be cut

**What happened.** After a change that only shifted the shards' timing, seed 4,735 of `cramped::churn` failed again: a replica was still copying after
60 s, with no table, a log of 978,944 bytes and nothing free. No data was lost, and the other two replicas went on.

**Cause.** A line of figures for each reading of the free space showed that the copy was the end of the story, and not its cause.

1. The replica had the group's only table that was up to date, so its log could not be cut for 40 s. Nor could it be written again: its largest file did not fit.
2. Merges waited, [as they should](merges-take-the-logs-last-room.md), with 56 KiB left. But the replica went on writing two other things:
   - Each try at a compaction began with a checkpoint, though no merge could follow. The readings asked for one down to the last 16 KiB, and a peer that declined an offer asked at any level.
   - The scrub logged its progress every 15 to 20 s, without end.
3. Those used up the room and the last ballast. When a peer had a table again, the record that would have cut the log did not fit.
4. The replica fell behind, skipped, and gave up its table. Files go only once that is recorded, so it stayed full for good.

c05bddb9 has the bug: the scene below ends there in the same state, if the wait is 120 s.

**Fix.** Both now keep to the line at which merges stop (`is_last_room_for_log`). The test is made where the checkpoint begins, so it covers all who ask for a compaction.
The wish for one stays, so its checkpoint cuts the log as soon as that can be done. Meanwhile the replica does not count as freeing room, so the ballast for merges can still go.

| tried | seed 4,735 | the scene, with a wait of 120 s |
|---|---|---|
| nothing | stuck | stuck |
| compactions wait | passes, but the room still shrinks | passes, with 14 KiB left of 62 |
| the scrub's record waits too | passes, and nothing is written for 37 s | not run. With a wait of 60 s, nothing is written in the last 50 |

**Wrong guesses.** That one of the recent changes had brought it, such as the larger records of checkpoints. And that compactions were the only leak, since
both runs passed once they waited. Only the figures showed the scrub. Comparing seeds told nothing: the odd ones from 1 to 399 pass with and without the fix.

**Cost.** In that state, a restart repeats the scrub from its last recorded progress, and a compaction begins only when the log has room again.

**What is left.** Votes, empty entries and marks may still take the last room, so a long series of elections in that state could fill the disk. So could
another program, or a checkpoint's record that is larger than the ballast. None of these was staged. A replica whose log waits for room still cannot delete
a table that it has given up, and needs its disk to be given some room.

**Test.** `upkeep_does_not_take_the_last_room_of_a_log`, in `testing/sim/tests/scripted/cramped.rs`, reaches the scene directly and demands that the idle replica's
room does not shrink. It catches `compaction-takes-the-logs-last-room` and `scrub-takes-the-logs-last-room`.
