# The next backup gave up while it copied

**Found by** an independent check of the operator's tools.

**Seen.** A second backup fetched 87 MB without a failure, and ended with "no progress for 60 s".

**Cause.** It first copies all the log that the coordinators have kept since the last one, which counted as no progress.

**Fix.** Each full segment counts.

**Test.** `archived_histories::a_backup_that_copies_a_long_log_tells_of_its_progress`. The script is `testing/defects/next-backup-gives-up-while-it-copies.py`.
