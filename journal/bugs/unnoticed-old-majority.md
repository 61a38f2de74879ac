# A majority of old disks that nothing contradicts

**What you would see.** If a majority of a group is put back on copies of its disks, later outcomes can be silently gone. That takes the stores going back too, or all being short of room or without leaders when those outcomes were given. [Rarer cases](#what-remains) are a commit that had only been read, a group that is resumed from snapshots after the stores have restarted, a split that the shard's new leader has not heard of, and a false count that was vouched for under c05bddb9. In a group of even size, half is enough while the one machine that knows better is off, or starts over half a second after the rest.

**What to do.** Repair a replica with an empty disk, never a copy. To go back in time, use [`restore`](../../docs/backup.md#restoring).

**Mostly fixed.** This page used to call all of it impossible to fix. A review disputed that, and [a small model](../../testing/models/restored.py) bore the review out.

**How it showed.** A majority of a decision group was restored from backups. If no shard had logged a commit since, those commits were silently gone.
So were aborts: in 3 of 1,000 simulated restores, an id that had been aborted was sent again and committed.

**Cause.** A member's [marks](../old-disks.md) expose old disks, and [a shard's place in its feed](restored-group-answers-too-soon.md) halts them. But a shard logs a commit up to 250 ms after the client is told, and an abort never.

**Fix.** No outcome is told until some shard has logged the group's count of outcomes, and a leader with fewer halts. [Tallies](../tallies.md) has the design, the options and the cost.

**Tests.** `tallies.rs`. `losses::a_sale_survives_though_every_disk_goes_back_to_before_it` was an expected failure, and is otherwise unchanged. Despite its name, the other two stores stay as they are in it.

Three cases have their own pages: [a split or merge](tally-goes-with-its-shard.md), [a restored catalog](restored-catalog-changes-snapshots.md), and [a store that was added since](added-stores-commit-called-aborted.md).

## What remains

**Every node that knows goes back too.** Assume that they do, that nothing outside the cluster is asked, and that the cluster must resume by itself after a power cut.
Then each node holds what it would after a power cut at the time of the backup, and must act alike.

**No shard could log the count, though some were up,** because all were short of disk, stalled or without a leader for over a second. Outcomes are owed then, and the cluster must resume after a power cut.
So only the group has heard of that outcome, and this is the first case. To wait without limit [was built twice](../tallies.md#no-outcome-while-every-store-is-away), and stopped all outcomes while every shard awaited an operator.
Expected to fail: `tallies::nor_while_every_store_answered_and_logged_nothing`.
While all are down or cut off, no outcome is owed, and none is told any more. `tallies::nor_one_that_was_aborted_while_every_store_was_down` was an expected failure.

**The count is made up again** by the very leader that gave the first outcomes, once it is resumed from a snapshot of its memory with a majority of its group. Receipts expose it unless the stores have restarted. It must reach the count before it first asks that shard, or ask only shards that are behind.
Expected to fail: `tallies::a_group_that_is_resumed_from_snapshots_denies_no_sale`. Left to try: ask each shard's new leader for its tally before giving it one.
Other leaders [no longer can](../tallies.md#who-gave-each-outcome), from cluster version 18.

**A parent's new leader has had no layout since before its split.** It acknowledges tallies until its takeover, though the heirs may have had their last parcel. If the split then commits, and no other shard gets that count, the evidence goes with the parent.
To acknowledge none before a takeover would leave outcomes without a tally whenever the shards elect leaders while the catalog is down.
Expected to fail: `tallies::no_outcome_rests_on_a_parent_whose_new_leader_has_not_heard_of_the_split`.

**The count had run out under c05bddb9,** after [a vouch for a store's false tally](false-tally-disables-tallies.md). That group's tallies expose nothing until the cluster is restored from a backup. This is from reading. It has no test, since this build cannot get there.

**Half of an even group goes back, with the stores,** and the one member that knows better is off, or over half a second late. That is the price of [doing without a dead machine](twelve-wait-for-a-dead-machine.md).
Expected to fail: `power_cuts::half_of_the_disks_and_the_stores_may_be_old_while_the_last_member_is_off`.

**A commit that nobody was told of** can be read, or reach the change feed, in the moment before its count is logged. To prevent that, keys would have to stay held for one more replicated write.
Expected to fail, for a read: `tallies::no_read_shows_a_sale_before_its_tally`.

### A replica that does not know what it has

Half or more of the coordinators and two of a shard's replicas go back, and the third replica is off. When that returns, [the shard stops with two histories](twelve-wait-for-a-dead-machine.md), but only if it had recorded that its later entries were replicated.
Otherwise they look like any dead leader's last entries, and are replaced. The sale in them is then gone in silence. That takes a sale in the last moments before the machine stopped, and none between the copies and then.
To stop for every such entry would stop a shard after most power cuts. The replica would have to hold its commits against the feeds, which is also what [a needless stop](needless-two-histories.md) calls for.
Expected to fail: `power_cuts::so_does_one_that_has_the_sale_only_at_the_end_of_its_log`.
