# Two mirrors behind a pooler could apply a transfer twice

**Found by.** An independent check of the clients, by reading. Another then staged it behind pgbouncer on release 0.4, where the mirror had 2,200 for 2,000. Its script passes now, though pgbouncer 1.18 still ends a mirror over a prepared statement, since it does not track those.

**Cause.** Only an advisory lock of the session kept a second mirror out, and the cursor was moved without a look at its old value. A pooler in transaction mode can give both mirrors the one session that has the lock.

**Fix.** Each transaction takes the lock for itself, and applies a page only if the saved cursor is the one from which the page was read. The loser reads the cursor again.

**Test.** `test_two_mirrors_that_share_a_session_apply_a_transfer_once` in `tests/test_backups.py`.

**Cost.** One more round trip for each page. A second mirror now reads the feed too, where it used to wait.
