# The mirror died of the database's encoding

**Found by** an independent check of public bug reports and outside documentation.

**Seen.** In a SQL_ASCII database it died at the first patch, and in WIN1252 at the first `Ł`, at every restart too.

**Cause.** It neither set nor checked an encoding.

**Fix.** It speaks UTF-8, which SQL_ASCII stores as it comes, and refuses any other database at its start.

**Test.** `test_the_mirror_takes_any_text_or_refuses_the_database` in `tests/test_backups.py`. The script is `testing/defects/mirror-dies-of-the-databases-encoding.py`.
