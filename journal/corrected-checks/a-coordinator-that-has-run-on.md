# A coordinator that has run on no longer stops a founder

**This has had no review yet.**

`power_cuts::so_does_a_coordinator_that_has_run_on` put all but one coordinator, and two of a shard's replicas, back on old disks. The third replica was off. It demanded that the shard wait.

**Why it was wrong.** The coordinator that ran on had been cut off since the backup. Every disk and message is therefore as after a power cut that spared its host and killed the third replica's, which [must heal](../a-smaller-failure-is-never-worse.md).
No rule can pass both. The scene is outside the guarantees, which promise detection only if a node that answers knows better.

**The replacement,** `a_coordinator_that_has_run_on_knows_no_better_but_the_last_replica_does`, has the same scene. It demands that the shard stop when the third replica returns, sell nothing more, and keep that replica's files.

**It is less strict:** until that replica returns, the seat can be sold again, as after a cut of everything. Groups of three are still held to the old demand, by `refounding::nor_does_one_that_ran_on_while_most_of_its_group_rebooted`.
Within the guarantees, `partial_cuts::and_loses_no_sale_to_a_minority_of_old_disks` is new.
