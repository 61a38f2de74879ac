# A store that is taken over can hold up a decision group that has rebooted

**What you would see.** After most of a decision group's machines have rebooted, a store that has been taken over can hold it up by silence.

**What to do.** `status` names the shard. Stop its nodes, and [vouch](../../docs/recovery.md#after-a-power-cut) if you know that the group's disks are current.

**Open, and it cannot be fixed safely.** It is the twin of [lying-store-halts-decisions](lying-store-halts-decisions.md).

**How it shows.** All of a decision group's machines reboot. One shard does not answer the roll call. The group [tells of earlier commits](roll-call-waits-for-a-dead-group.md), but makes none in any store, until an operator vouches. `status` names the shard.

**Why no rule can do both.** Take two histories. In one, the group's disks are current, and the shard keeps silent on purpose. In the other, the group came back on a backup, its later commits touched only that shard, and the shard is down.
The group and every other shard hold the same bytes and hear the same in both. Serving is right in the first. In the second it answers "aborted" for a paid order. Nor can it serve only the ids of other stores, since an id does not say what it touched.
So it must wait.

**Considered, and not built.** A commit does name its stores, so it could run once those have answered. But in the second history the group would then have served from old disks, and putting the newer ones back would lose the new sales. Today that loses nothing.
Its timestamps would also need the catalog, which would go on without the silent shard's newest, so a read there could miss a sale.

**What would narrow it.** A witness outside the group that is trusted and hears of every commit before it is acknowledged. That is one more replica, and fails in the same way if it is restored with the others.

**Test.** `lying::a_store_that_keeps_silent_holds_up_no_other_after_the_coordinators_have_rebooted`, an expected failure.

**Checked.** There is no fix to break, and no independent check of the argument above is on record.
