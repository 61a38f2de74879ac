# A restore dates early the last commits of an archive from before cluster version 18

**What you would see.** The archiver could not read the catalog's log at the archive's end. After a restore, the commits of that spell have the date of its beginning.

**What to do.** Finish the upgrade, and take a backup.

**Open.** Such segments [do not say in which second they were read](restore-redates-the-last-entries.md#when-the-catalog-is-late). To leave undated whatever follows their last mark would cost dates that are nearly always right.

**Expected to fail:** `archived_dates::nor_have_they_if_they_were_archived_before_the_upgrade_was_finished`.
