# A backup needed hard links

**Found by** an independent check of public bug reports and outside documentation.

**Seen.** On exFAT a backup failed with "Operation not permitted".

**Cause.** A file that may replace no other was published with `link`.

**Fix.** `tempfile` publishes it, with a rename that replaces nothing, or else a link. If neither works, the message says what is needed.

**Test.** `test_a_backup_needs_no_hard_links` in `tests/test_archive_upkeep.py`. It injects the error: no real exFAT volume was tried. The script is `testing/defects/backup-needs-hard-links.py`.
