# SQL that follows a body's own rollback is committed without its sale

**What you would see.** A sale with [SQL in your own PostgreSQL](../../docs/postgres.md) fails with `cursor "ledgerline" does not exist`, and no seat is sold. Yet some of its rows are there.

**What to do.** Never end the transaction in the body. To go on after an error, roll back to a savepoint. In Go, do not pass the connection to code that calls `Begin`.

**Open.** [An independent test](../runs/breaking-sales-with-sql.md) found it.

**Cause.** After `ROLLBACK`, pgx commits each statement at once, and the client regains control only when the body returns.
psycopg and JDBC begin a new transaction instead, which the client rolls back. There the body must also commit that one to do harm.

**Towards a fix.** Making the session read-only by default would stop the writes, but behind pgbouncer that setting would reach other callers.
Go's body could be given a `pgx.Tx` that refuses everything once its transaction has ended, which changes the call's signature.

**Expected to fail:** `test_sql_after_a_bodys_rollback_is_not_committed`, for Go, in `sdk/conformance/test_postgres.py`.
