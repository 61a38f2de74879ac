# A slow leader stayed if it reached no follower that had a table

**Found by** a review of the documents against the promises. They gave it as a shortfall.

**How it showed.** In the simulator, in two ways.

1. A shard's leader was starved of CPU, and reached only a follower that was copying its table. Ten seconds later it still led, though both followers were well and reached each other.
2. Each replica of a shard was starved once, and gave way. The first then led for three seconds without trouble, was [starved again](starved-winner-keeps-its-groups.md), and stayed.

**Cause.** A hollow follower has no work, so it looks quicker whenever a burst leaves the other behind. It was therefore [an heir only for a leader that reached too little](../leaving-by-a-hollow-follower.md).
And a replica whose successor was outdone too ignored its own waits for the whole of its rest, since leading seemed to be what made a node slow.

**Fix.** A hollow follower is also an heir once no other has answered for a second. One that is merely behind still answers.
And two seconds of leading without being slow show that leading is not the cause, so the replica's waits count again.

**Cost.** Where bursts make every leader slow, and come over two seconds apart, each can bring a change of leader.

A leader that is slow from its first two seconds on, as its predecessor was, still stays on purpose: no replica has done better. A third case was on this page, a cut-off preferred leader that kept getting its group back. That no longer happened.

**Tests.** `open::slowness::a_starved_leader_leaves_by_way_of_a_hollow_follower` and `starved::a_leader_that_is_starved_a_second_time_hands_over_again`.
`reach::a_preferred_leader_does_not_get_its_group_back_while_its_cut_lasts` passes without the fix too.
