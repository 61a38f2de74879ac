# A decision leader that was cut off stayed in its roll call

**How it showed.** In the simulator's `slog` seed 186608024256, no outcome could be had for as long as the run lasted. After a power cut every shard had an empty disk, and waited for an operator.
The decision group's leader was cut off from all the store nodes, and its two followers were not.

**Cause.** A rebooted decision group serves once it has [heard from every shard](restored-group-answers-too-soon.md), and a replica that doubts its disk answers that roll call. But it answered no ping.
So the followers seemed to reach no more than their leader did, and it kept the group.

**Fix** (`crates/node/src/placement/mod.rs`). A shard's replica answers pings from outside its group even while it doubts its disk. Its own group still counts it as away.

**Tests.** `reach::a_decision_leader_that_is_cut_off_from_shards_which_doubt_their_disks_hands_over`, and the seed.

**Cost.** A few more small messages while a replica rejoins.

**Who tried to break it.** An independent check read it, and found no way to a wrong answer, since pings only steer who leads. It named three gaps, none of which has been reproduced or has a test.
All need a cut while shards wait for an operator:

- A preferred leader that is cut off gets its group back after its rest of 30 s or more, and loses it again.
- An empty replica answers pings but not roll calls, so a leader that is partly cut off can still stay.
- New with this fix: a leader that is cut off from one healthy shard stays, if its followers are cut off from two that doubt their disks.
