# A decision group kept going to a follower that could not read

**How it showed.** In the simulator's `cold` seed 265767299188, no new transaction committed for 29 s after a majority of each group was back.
Two of the three coordinators took the decision group from each other about once a second. It gave no wrong answer.

**Cause.** It took two faults. One coordinator's reads hung, and it was the only one that a shard's leader could hear. The [placement policy](../one-placement-policy.md) gave it the group because it reached more,
took the group away because [its disk had stalled](stalled-reads-keep-leader.md), and gave it back. The shard would have mended the cut by changing its own leader, but no decision leader lasted long enough for it to be sure.

**Fix** (`crates/node/src/placement`).

- What a follower reaches is no reason to choose it while its disk has stalled and it has lately had its turn, unless the leader's has too.
- A decision leader's followers try a read as soon as it has lost sight of a group. One whose read is slow takes 1.6 s to prove that it reaches more, instead of 0.4 s. So the shard moves first.
  It is a delay and not a refusal, because a leader that is cut off must still leave when every disk is slow.

**Tests.** `cold::a_decision_group_does_not_keep_going_to_a_follower_that_reaches_more_but_cannot_read`, a unit test of the policy, and the seed.

**Cost.** One more field in a message, within protocol 7. A decision group's followers make five small reads a second while their leader misses a group. With slow reads on the followers, a cut costs up to 2 s more. With every disk at 300 ms, that made one cut cost 5.6 s instead of 3.

**What failed.** The first part alone ended the swapping, but the seed still missed the five seconds: it takes 3 s to be sure that a read has hung.
A follower with no table on disk at first tried a read too. That told it nothing, and it moved the simulator's random choices, so that the set-up of
`a_group_elects_a_leader_on_any_disks_on_which_the_last_one_served` met a sync of 3.6 s and timed out. That test is unchanged, and its set-up still depends on those choices.

**Who tried to break it.** An independent check tried 25 mixes of a cut with slow and hung disks. One stopped a shard for as long as the cut lasted: the only follower got the group, took its own trial read for a stall, gave the group back, and was never chosen again.
A leader now counts a trial read only once a request waits for it. `cold::a_decision_leader_that_is_cut_off_gives_way_to_the_only_follower_though_that_cannot_read` shows that. The check wrote that change itself.
