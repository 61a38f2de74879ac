# The mirror told an operator to drop the application's own table

**Found by.** An independent check that followed `docs/postgres.md`, on release 0.4.

**Cause.** `CREATE TABLE IF NOT EXISTS` took any `orders` for the mirror's. An empty table of the same shape would have been written to.

**Fix.** The mirror makes its four tables in one transaction, so one that exists without `mirrored` is somebody else's. So is one with other columns, which covers a database where 0.4 has already added `mirrored`. It refuses those, changes nothing, and advises no drop.

**Test.** `test_the_mirror_leaves_an_applications_tables_alone` in `tests/test_backups.py`.
