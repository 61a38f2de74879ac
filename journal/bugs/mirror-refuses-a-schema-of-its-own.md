# The mirror refused a schema of its own

**Found by.** An independent attempt to break [the fix before](mirror-says-to-drop-your-own-orders.md), which had caused it.

**Cause.** The check for others' tables searched the whole `search_path`, so it found `public.orders` behind the mirror's own schema.

**Fix.** It looks only in the schema where the tables are made.

**Test.** `test_the_mirror_takes_a_schema_of_its_own_ahead_of_the_applications` in `tests/test_backups.py`.
