# A shard that is deep in its reserve refuses deletes

**What you would see.** A shard's leader has less than half of its disk's reserve free. Deletes are aborted as `disk_full`, so they cannot make room.

**What to do.** Free or add room on that disk.

**Open.** A delete must be logged before it frees anything, so [deletes have a line too](writes-pass-the-line-for-deletes.md). They could draw on the ballast, which was not tried.

**Expected to fail:** `open::full_disks::a_shard_that_is_over_half_into_its_reserve_takes_a_delete`.
