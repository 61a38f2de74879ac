# A restore from an old base lost its dates after the catalog was emptied

**Fixed.** It was what remained of [restore-takes-the-emptied-catalog](restore-takes-the-emptied-catalog.md), and was found by reading that fix.

**How it showed.** The catalog went on empty, and ran for longer than it had before. Then a base was taken. After a restore to before the loss, no commit had its date.

**Cause.** The calendar comes from the newest base whose catalog has had no loss. Before cluster version 15 a base records none, and the only sign that a restore looked for was a log that had become shorter.

**Fix.** If the restored base is that old, the calendar comes from its own chain, whose unbroken log shows that there was no loss. The comparison of lengths is gone.

| option | verdict |
|---|---|
| Also keep the date of the chain's last second | The chain may lack later marks, which only the later base has. So its last commits [would be dated early](restore-redates-the-last-entries.md). |
| Take the later base if its calendar has the chain's last mark | Exact, but that base's table must be fetched and opened before the restore can choose. Not built, for one second of dates. |

**Cost.** If such a chain is followed by a gap and another base, the commits after its last mark have no date, even if the catalog lost nothing. As a rule that is less than a second of them.

**Test.** `archived_losses::and_though_the_emptied_catalogs_log_has_outgrown_the_old_one`, which was an expected failure.
