# A restore redated the last entries

**Found by** an independent record of clients' calls.

**Seen.** After a backup under sales, the last entries were dated a second earlier than in the first cluster.

**Cause.** The catalog's log was read beside the decision logs, so a segment could have a commit without the mark of its second.

**Fix.** After it has read commits, the archiver waits for the catalog to log the present's date, and reads that log again from the replica that has got furthest.

**Cost.** A request to each of the catalog's replicas for each segment.

**Test.** `archived_histories::the_last_commit_of_an_archive_keeps_its_date`. The script is `testing/defects/restore-redates-the-last-entries.py`.

## When the catalog is late

If the catalog took over 250 ms to log the date, or its log could not be read, the commits were archived all the same. If the archive ended there, its last mark dated them all. With that log out of reach for 10 s, a sale was restored 10 s early.

**Fix.** From cluster version 18, a segment with commits says in which second they were read, as the catalog told it, or that it did not say. A restore looks at the last segment that has commits up to its instant.
Unless the calendar has reached that second, or has a mark beyond the instant, its last mark becomes an [end](../dates.md#a-date-is-true-or-absent). The commits after that have no date.

| option | verdict |
|---|---|
| Always leave the commits after the last mark undated | It needs no record. But every restore to an archive's end would lose up to a second of dates that are nearly always right. |
| Hold a segment back until its dates are there | The last commits of a failing cluster are worth more than their dates. |
| Have the archiver compare the second with its own marks | A chain begins with none, though its base has them. So a quick backup would lose dates. |
| Put the end just after the last mark | A later mark can take that one's place, so even the next timestamp may be of a later second. |

These were decided by argument.

**Cost.** Up to seven bytes in a segment. Where dates are in doubt, the right ones of the last mark's second go too. Segments from before version 18 say nothing, and are restored as they were.

**Tests.** `archived_dates::commits_whose_seconds_the_archive_lacks_have_no_date`, and the next for the dates that must stay.
