# A backup never gave up while one decision group was down and another was busy

**Found by** an independent check of the operator's tools.

**How it showed.** `backup` ran for as long as the outage lasted, and put 1.2 GB of log in its place in two minutes. Nobody heard that it had failed.

**Cause.** [An earlier fix](next-backup-gives-up-while-it-copies.md) made each full segment count as progress, whichever group it was of.

**Fix.** A segment counts only if it brings the hindmost log nearer to what the backup waits for.

**Also**, from reading: a decision group keeps 16 holds, and gave up a backup's before any continuous archive's. So 16 archives that were never released left no room for one. The leader now first releases a hold that has stood still for over a day, and so keeps nothing. That ends its alert. It is an ordinary release, so replicas of either build apply it alike.

**Tests.** `archived_outages::a_backup_takes_no_log_for_progress_once_it_waits_for_a_group_that_is_down`, `archives_that_were_never_released_give_way_to_a_backup_once_they_have_lapsed`, and [the script](../../testing/defects/busy-backup-never-gives-up.py).

**Cost.** None.
