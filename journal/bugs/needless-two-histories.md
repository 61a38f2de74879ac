# A shard with one old disk can stop when a dead machine returns

**What you would see.** Most coordinators restart, as in a power cut. One replica of a shard stays away, and a second comes back on an old copy of its disk. The shard sells, but stops with two histories when the first returns.

**What to do.** If no coordinator's disk was put back, run `ledgerline vouch --accept-loss` for one of the two replicas that have served since the cut. Nothing is lost. A vouch for the one that has returned would lose every sale since.

**Open.** c05bddb9 does this only after [a cut of every coordinator](twelve-wait-for-a-dead-machine.md). After a smaller one its shard sold nothing until the machine was back, and then went on by itself. [Now both are alike](../a-smaller-failure-is-never-worse.md).

**Cause.** The third replica lagged, so only the dead one and the old disk had the last entries. The feeds still had those commits, and the founder fetched them again. But it began a new age, and overrules nobody: the returning replica cannot tell that the feeds were not from a backup too.

It did so in 1 of 50 simulated cuts that each had such an old disk, and in two thirds of which the third replica's disk was slowed.

**Why it is left.** These were weighed by reading, and none was modelled or built.

| option | verdict |
|---|---|
| Wait after a smaller cut, as c05bddb9 does | The founder cannot tell this cut from one with no old disk. So every such cut that kills a machine would need an operator again, to spare one that also has an old disk, a lagging third replica and a machine that returns before it is replaced. |
| The returning replica always gives way | It is the only evidence if the coordinators' disks were old too, and that loss would be hidden. |
| It gives way if its places in the feeds are no further than the founder's takeover found | Not enough. It may also have the only tally of outcomes that the groups have forgotten, such as aborts or other shards' commits. |
| The same, and each decision group finds that replica's tally in its log | It seems right. But the two histories are compared by the replicas, in the first message, and both sides stop at once. They would have to wait for the returning replica's owner, and the founder's places must be logged for each age. That is a new record and new messages. |

The last would also expose [a loss that is now missed](unnoticed-old-majority.md#a-replica-that-does-not-know-what-it-has). A wrong rule here hides lost sales, while the stop costs one vouch.

**Tests.** Expected to fail: `partial_cuts::a_shard_with_one_old_disk_goes_on_when_the_dead_machine_returns`. The test after it gives the vouch.
