# The undone list hid a gap

**Found by** an independent check of the operator's tools.

**Seen.** A restore to the first of two backups listed 18 of 40 later payments, and said nothing of the others.

**Cause.** Between the backups one group had kept its log and the other had not. The restore never reported that the chain changed.

**Fix.** It warns of the first gap, with the timestamp up to which the list is whole. So it does for a decision group's loss, for log that it does `--without`, and for a commit whose shards it cannot name. The missing commits were never copied, so nothing can list them.

**Test.** `archived_histories::a_backup_does_not_wait_for_a_member_that_is_cut_off`, and every other restore in the simulator. The script is `testing/defects/undone-list-hides-a-gap.py`.
