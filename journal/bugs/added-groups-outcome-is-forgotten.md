# Old disks forget an added decision group's outcome

**What you would see.** All coordinators go back to disks from before `groups grow`. An id that was called cancelled then commits. By reading, a sale can be called cancelled too, if the only store nodes that know of the switch are down.

**What to do.** Repair a replica with an empty disk, never a copy. To go back in time, use [`restore`](../../docs/backup.md#restoring).

**Open.** A new group cancels ids [before any shard has the switch](stale-shard-votes-for-a-new-group.md), so nothing contradicts the old disks. It could wait until most shards have logged that, which was not tried.

**Expected to fail:** `regrouping_faults::old_disks_forget_no_cancellation_of_a_new_group_though_the_shards_lack_the_switch`. It has the cancellation.
