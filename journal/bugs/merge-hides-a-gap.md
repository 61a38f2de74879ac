# Equal places hide a gap in a feed

**Fixed in part. Found** by an independent check of the core.

**How it showed.** A decision group went on from a loss, two shards were merged, and the group's lost disks were then put back. A later sale was called aborted, and `status` reported nothing.

**Cause.** After a loss a group gives out its places again, and a roll call compares only their numbers. A merge adds up two shards' places, so one's surplus hid the other's gap. One shard with as many sales in each history does the same.

**Fix.** Once the loss is accepted and no shard is ahead, the group leaps in its term, [as after a vouch for a reboot](forgotten-witness-outlasts-a-vouch.md). Any shard's leader that has heard of that term contradicts the lost disks.
It does not leap at the vouch itself, since another leader would halt again.

**Cost.** One election after an accepted loss, which took about half a second in the simulator.

**Tests.** `old_majorities::disks_from_before_an_accepted_loss_deny_no_later_sale`, and [the script](../../testing/defects/merge-hides-a-gap.py).

## What remains

Shards keep that term only in memory. If each has changed its leader since the later disks last served, nothing contradicts the lost ones. Nor does anything if the vouched leader restarts before it has leapt.
**Left to try:** have each shard log the latest term of each decision group, and pass it to its heirs.

**Expected to fail:** `old_majorities::nor_do_they_if_every_store_has_restarted`.
