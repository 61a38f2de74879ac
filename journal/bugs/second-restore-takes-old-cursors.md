# A second restore took the cursors of the first

**Found by** an independent check of backups and the feed.

**Seen.** The second of two restores of one archive answered 200 to the first's cursor and snapshot.

**Cause.** Both began 4,096 terms above the archive.

**Fix.** Each restore also skips a random number of terms, up to a thirty-second of those that are left, which is 524,000 at first. A restored cluster answers 410 to a timestamp of a later term than its own.

**Cost.** Two restores still overlap by chance, about once in 524,000 for each leader that the catalog has had. The terms last for some 260 restores of restores, where they lasted for 4,000 (both calculated).

**Rejected.** Terms from the clock: 24 bits cannot tell two restores in one second apart and also span years. A name in each cursor: any commit's timestamp is a cursor.

**Test.** `archived_histories::two_restores_of_one_archive_issue_timestamps_of_different_terms`. The script is `testing/defects/second-restore-takes-old-cursors.py`.
