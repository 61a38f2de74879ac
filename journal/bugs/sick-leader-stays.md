# A slow leader stays if it reaches no follower that has a table

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A shard's leader is starved of CPU, and reaches only a follower that is copying its table. Ten seconds later it still leads, though both followers are well and reach each other.
Two related cases have no test here: a leader that is [starved twice in 30 s](starved-winner-keeps-its-groups.md), and a cut-off preferred leader that [keeps getting its group back](../one-placement-policy.md).

**Cause.** A hollow follower has no work, so it would always look quicker. It is [an heir only for a leader that reaches too little](../leaving-by-a-hollow-follower.md).

**Towards a fix.** Nothing has been tried.

**Expected to fail:** `open::slowness::a_starved_leader_leaves_by_way_of_a_hollow_follower`.
