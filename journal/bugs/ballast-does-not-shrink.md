# Ballast does not shrink

**What you would see.** A shard's replica that has had [value logs](../values-written-once.md) keeps their ballast after they have gone. On disks of 800 MB it stayed at 80 to 128 MB, and writes were refused with the tables at 75%, until a merge needed that room.

**What to do.** Give the disk more room.

**Open.** The ballast for merges is laid again only when it must grow.

**Expected to fail:** `space::ballast::tests::the_ballast_for_value_logs_goes_with_them`.
