# A NUL in one order broke the mirror's reports

**Found by** an independent check of public bug reports and outside documentation.

**Seen.** After one order had a NUL in a note, every query into the orders' bodies failed.

**Cause.** A `json` column takes the escape for NUL, and then no operator can read that row.

**Fix.** The mirror writes U+2400 for a NUL in a document.

**Cost.** The two characters cannot be told apart. A row that already has a NUL keeps it until it is next written.

**Test.** `test_the_mirror_takes_any_text_or_refuses_the_database` in `tests/test_backups.py`. The script is `testing/defects/nul-in-one-order-breaks-the-mirrors-reports.py`.
