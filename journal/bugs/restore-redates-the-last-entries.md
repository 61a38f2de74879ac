# A restore redated the last entries

**Found by** an independent record of clients' calls.

**Seen.** After a backup under sales, the last entries were dated a second earlier than in the first cluster.

**Cause.** The catalog's log was read beside the decision logs, so a segment could have a commit without the mark of its second.

**Fix.** After it has read commits, the archiver waits for the catalog to log the present's date, and reads that log again from the replica that has got furthest.

**Cost.** A request to each of the catalog's replicas for each segment.

**Left.** If the catalog takes over 250 ms to log the date, or fails just then, the commits are archived all the same. If the archive also ends there, they are dated early.

**Test.** `archived_histories::the_last_commit_of_an_archive_keeps_its_date`. The script is `testing/defects/restore-redates-the-last-entries.py`.
