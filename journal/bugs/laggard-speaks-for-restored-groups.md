# A coordinator that had been cut off let a restored shard be refounded

**Fixed.** It came with [refounding](../refounding.md), and was in no release.

**How it showed.** One of a decision group's three members is cut off, and a seat is sold without it. The other two, and two replicas of the shard, come back on disks from before the sale. The shard's third replica is away.
The shard was refounded, and the seat was sold again. By reading, the third replica would on its return have set its files aside, and deleted them once it had caught up. Before refounding, the shard waited for it.

**Cause.** A coordinator spoke for suspect disks if it had known a leader of the shard since it started. That one process has run on shows nothing about its group's log.

**Fix.** It also takes that no majority of its group has restarted since it last heard the shard's leader. Any commit is then with a member that has kept running.
After each restart of a peer, a coordinator asks the shards' leaders to speak again, so that a rolling restart does not add up to a majority.

**Price.** If most of a decision group's processes restart while a shard is stranded, that shard waits for its third replica or a `vouch`. It used to take all of them.
Counting only the members that have doubted their disks would wait less, but would miss a disk that comes back with its witness.

That price stopped sales after any power cut that killed a machine, so [a group of six or more that has rebooted as a whole](twelve-wait-for-a-dead-machine.md) is now believed.

**Tests.** `refounding::nor_does_one_that_ran_on_while_most_of_its_group_rebooted`, which sold the seat twice before the fix, the test after it, and the planted bug `laggard-speaks-for-restored-groups`.
