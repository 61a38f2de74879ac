# A shard with one old disk can stop when a dead machine returns

**What you would see.** Most coordinators restart, as in a power cut. One replica of a shard stays away, and a second comes back on an old copy of its disk. The shard sells, but stops with two histories when the first returns.

**What to do.** If no coordinator's disk was put back, run `ledgerline vouch --accept-loss` for one of the two replicas that have served since the cut. Nothing is lost. A vouch for the one that has returned would lose every sale since.

**Open.** c05bddb9 does this only after [a cut of every coordinator](twelve-wait-for-a-dead-machine.md). After a smaller one its shard sold nothing until the machine was back, and then went on by itself. [Now both are alike](../a-smaller-failure-is-never-worse.md).

**Cause.** The third replica lagged, so only the dead one and the old disk had the last entries. The feeds still had those commits, and the founder fetched them again. But it began a new age, and overrules nobody: the returning replica cannot tell that the feeds were not from a backup too.

It did so in 1 of 50 simulated cuts that each had such an old disk, and in two thirds of which the third replica's disk was slowed.

**A lead.** The founder could log where each feed ended when it was fenced, and each group's tally. A replica that returns with no more than those knows nothing that the new age lacks, and could give way. That needs the model first.

**Tests.** Expected to fail: `partial_cuts::a_shard_with_one_old_disk_goes_on_when_the_dead_machine_returns`. The test after it gives the vouch.
