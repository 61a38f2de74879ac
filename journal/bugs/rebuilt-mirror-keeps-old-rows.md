# A rebuilt mirror kept old rows

**Found** by an independent check of the clients and commands, on `8d7ad85c`, in two runs of two with a passing control.

**How it showed.** If only its cursor was deleted after a restore, the PostgreSQL mirror kept old balances and seats.

**Cause.** `copy` assumed that the tables were empty. The opposite mistake was there too: a table that had been dropped was made anew, and followed the feed from the old cursor without its rows.

**Fix.** The mirror refuses both, and says which tables to drop. It does not empty them itself, since tables of those names may be somebody else's.

**Tests.** `test_the_mirror_refuses_tables_that_do_not_go_with_its_cursor`. The script is [`rebuilt-mirror-keeps-old-rows.py`](../../testing/defects/rebuilt-mirror-keeps-old-rows.py).
