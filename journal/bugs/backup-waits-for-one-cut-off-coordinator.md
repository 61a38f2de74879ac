# A backup waited for one cut-off coordinator

**Found by** an independent check of the operator's tools.

**Seen.** With one coordinator of three cut off from the others, every backup failed after a minute, though the cluster sold.

**Cause.** A chain began where the group's last member said that its log ended. The others had dropped that place, and the stale member's "not yet" overruled their refusals.

**Fix.** A chain begins at the furthest end that a majority names. For an archiver, a member that is behind counts as one that is silent.

**Test.** `archived_histories::a_backup_does_not_wait_for_a_member_that_is_cut_off`. The script is `testing/defects/backup-waits-for-one-cut-off-coordinator.py`.
