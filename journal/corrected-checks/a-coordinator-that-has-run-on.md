# A coordinator that has run on no longer stops a founder

`power_cuts::so_does_a_coordinator_that_has_run_on` put all but one coordinator, and two of a shard's replicas, back on old disks. The third replica was off. It demanded that the shard wait.

**Why it was wrong.** The coordinator that ran on had been cut off since the backup. Every disk and message is therefore as after a power cut that spared its host and killed the third replica's, which [must heal](../a-smaller-failure-is-never-worse.md).
No rule can pass both. The scene is outside the guarantees, which promise detection only if a node that answers knows better.

**The replacement,** `a_coordinator_that_has_run_on_knows_no_better_but_the_last_replica_does`, has the same scene. It demands that the shard stop when the third replica returns, sell nothing more, and keep that replica's files.

**It is less strict:** until that replica returns, the seat can be sold again, as after a cut of everything. Groups of three are still held to the old demand, by `refounding::nor_does_one_that_ran_on_while_most_of_its_group_rebooted`.
Within the guarantees, `partial_cuts::and_loses_no_sale_to_a_minority_of_old_disks` is new.

**Review.** Accepted, by somebody who wrote none of it.

- The scene was not within c05bddb9's guarantees. It puts back half or more of two groups, and those promise detection "only if a replica or shard that answers knows better". This coordinator is cut off at the instant of the backup, so it knows nothing that the copies lack.
- That release's recovery page did list the wait, for any group that had not "rebooted as a whole". So a protection that it described is gone, though no promise is.
- No rule can tell the scenes apart: a power cut at that instant leaves the same disks, and the same silence.
- One that has heard of anything since the copies does know better, and still stops them, even if it missed the sale. No test showed that for a coordinator that had run on. `a_coordinator_that_has_run_on_and_knows_better_stops_old_disks` now does, with the old test's demand.
- By reading, the stop at the third replica's return needs it to be a member still. With spares it is replaced after 30 s, as after a cut of everything.
