# Equal places hid a gap in a feed

**Found** by an independent check of the core.

**How it showed.** A decision group went on from a loss, two shards were merged, and the group's lost disks were then put back. A later sale was called aborted, and `status` reported nothing.

**Cause.** After a loss a group gives out its places again, and a roll call compares only their numbers. A merge adds up two shards' places, so one's surplus hid the other's gap. One shard with as many sales in each history does the same.

**Fix.** Once the loss is accepted and no shard is ahead, the group leaps in its term, [as after a vouch for a reboot](forgotten-witness-outlasts-a-vouch.md). Any shard's leader that has heard of that term contradicts the lost disks.
It does not leap at the vouch itself, since another leader would halt again.

**Cost.** One election after an accepted loss, which took about half a second in the simulator.

**Tests.** `old_majorities::disks_from_before_an_accepted_loss_deny_no_later_sale`, and [the script](../../testing/defects/merge-hides-a-gap.py).

**A second fix.** Shards kept that term only in memory, so nothing contradicted the lost disks once every store had restarted. Now they log it, in [a tally](../tallies.md), and the vouched leader also has the count of outcomes leap.
`old_majorities::nor_do_they_if_every_store_has_restarted` was an expected failure, and is otherwise unchanged.
