# SQL that followed a body's own rollback was committed without its sale

**How it showed.** A sale with [SQL in your own PostgreSQL](../../docs/postgres.md) failed with `cursor "ledgerline" does not exist`, and no seat was sold. Yet some of its rows were there.
[An independent test](../runs/breaking-sales-with-sql.md) found it in Go. No release had the call.

**Cause.** After `ROLLBACK`, or a `COMMIT` that failed, pgx commits each statement at once. psycopg and JDBC begin a new transaction, which the body could commit. So all three had it.

**Fix.** The body cannot end its transaction. Each client refuses the driver's methods for that, and any text with such a statement, before it is sent. A refusal fails the sale even if the body hides it, since that body takes its SQL for undone.
Go's body gets a `pgx.Tx`, whose `Begin` makes a savepoint, and Java's a proxy. Python guards the connection itself.

| option | verdict |
|---|---|
| Make the session read-only by default | Behind pgbouncer the setting would reach other callers, and the next statement may get another session. |
| Refuse everything once the transaction has ended | It misses `ROLLBACK; INSERT …; COMMIT` in one text, and the status does not show `ROLLBACK AND CHAIN`. |
| **Refuse the ending** | Chosen. It needs a scanner of 20 lines in each language, so that `'; end'` in a string is not taken for a statement. |

Only the last was built.

**Limits.** A body could still go around this guard, or outlive it, which [was mended later](failed-gather-commits-its-row-alone.md).
The `END` of a function's `BEGIN ATOMIC` is refused too. At first the scanner [misread some rare quoting](../runs/a-last-look-claims-sql-and-traces.md).

**Found on the way.** JDBC's `rollback()` prepares a named statement. Behind pgbouncer the next failed sale met it, and reported `prepared statement "S_1" already exists` in place of its own error. The client now sends the text.

**Tests.** `test_sql_after_a_bodys_rollback_is_not_committed` has sixteen endings, with and without pgbouncer. Without the guard it left a row in all three languages. The two tests of the cursor now go around the guard.
