# SQL that outlived its body, or went around the guard, was committed without its sale

**Found by** an independent check of the clients, in 0.4. The ways around the guard were listed as limits of [its first version](sql-after-a-rollback-commits-alone.md).

**How it showed.** A body awaited `asyncio.gather(check_card(), write_order(connection))`, and the card was refused. The client rolled back and raised. The other branch then ran its `INSERT`, which committed: an order with no seat.
Java did the same when the first of two `join`s threw. In Go a late statement was refused only while the connection was idle, so it could join the connection's next transaction.

A body could also roll back and go on through a cursor of another class, Go's `Tx.Conn()`, or Java's `unwrap`, `getStatement()` and metadata. With `standard_conforming_strings` off, it could hide the rollback in a text.

**Cause.** The guard was a list of calls, and lasted only as long as the body.

**Fix.** What the body is given has one gate, which shuts for good when the body ends. The end waits for a call that is under way, so each statement is wholly inside the transaction or is refused. A refusal before `PREPARE` fails the sale.

| client | the gate |
|---|---|
| Python | `Connection.wait`, through which psycopg does all I/O, under the connection's lock. It sees the text of every kind of cursor, so the subclassed cursors are gone. The body gets a shallow copy of the connection, which keeps the gate. A pipeline that the body leaves open closes the connection. |
| Go | The `Tx`. `Conn()` must return a concrete type, so it closes the connection and fails the sale. |
| Java | One proxy around every connection, statement, result set, array and metadata that a call returns, and around what `unwrap` gives. |

Each scanner reads strings as the session's `standard_conforming_strings` says.

| option that lost | why |
|---|---|
| A context variable that marks the body's tasks | Threads do not inherit it. And a task that the body starts, and that later draws the same connection from a pool, would be refused though it is right. |
| Cancel the body's tasks | The same task would be cancelled, and threads cannot be. |
| A session that is read-only by default | A failed `PREPARE` or the body's own rollback would leave that setting to a pooler's next caller. |
| Refuse a text that ends the transaction under either reading of strings | It refuses `SELECT '\', '; end '`. |
| Watch pgx's protocol trace | Its format is not promised, and cached statements are sent without their text. |

These were argued, and not built.

**The fix had a bug of its own.** A connection behind a `wrapt` proxy, as ddtrace makes, cannot be copied, so every sale on one failed (`wrapped-connection-sells-nothing`, from an independent check). The guard now goes on the connection beneath, and the body gets a copy of that, so such a tracer does not see the body's statements. The test is `test_a_connection_may_be_behind_a_tracers_proxy`.

**Limits.** No gate can guard what the body was not given: the caller's own name for the connection (in Python, only after the body's end), or the driver's insides, such as `pgconn`, Go's `Rows.Conn()` and `LargeObjects`, and a `CopyManager` that is kept past the body.

**Tests.** In `sdk/conformance/test_postgres.py`: `test_sql_that_outlives_its_body_is_not_committed`, `test_strings_are_read_as_the_session_reads_them`, and the endings marked `around`.
In `tests/test_postgres.py`: `test_a_branch_that_outlives_a_failed_gather_commits_nothing` and `test_no_cursor_and_no_name_of_the_connection_can_end_the_transaction`.

**Cost.** A Go body can no longer use `Tx.Conn()` for anything, which its documentation already forbade. A Java body cannot unwrap to a class. Nothing that a body was given works after it.
