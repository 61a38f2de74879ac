# After the loss of added decision groups is accepted, a shard cannot change its leader

**What you would see.** Every coordinator has gone back to a disk from before `groups grow`, and you have accepted the loss without the later layout. Sales resume, but a shard stops once its leader changes.

**What to do.** Better, [copy a store node's layout](../../docs/recovery.md#coordinators-from-before-a-change-of-layout) before you accept the loss. Otherwise run `groups grow` again.
The new groups get the lost ones' numbers, so one that had commits halts. Vouch for its leader with `--accept-loss`, and then for each shard that halts.

**Open.** The journal of the design gave it as a shortfall, and an independent check counted it as a bug.

**Cause.** The shards still have the later layout, and a takeover waits for the feed of every group in it. Any change of layout replaces that one.

**Towards a fix.** The catalog could make a layout by itself once the loss is accepted. That would overrule one that an operator could still put back.
So it is left: the wait follows a loss that an operator has just accepted, and ends with one more command.

**Expected to fail:** `open::old_disks::a_shard_changes_leader_once_the_loss_of_a_growth_is_accepted`.
