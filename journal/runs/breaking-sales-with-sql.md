# An attempt to break sales with SQL, and the back office's reads

A model that had written none of it read [the clients' PostgreSQL code](../the-applications-postgresql.md) of 75116255, and staged what it suspected on PostgreSQL 15 and `ledgerline dev`.

## Found

Each was seen before its fix. The tests are in `sdk/conformance/test_postgres.py` and `tests/test_postgres.py`. The fixes have had no review.

| cause | effect | fix |
|---|---|---|
| The body commits, as a library's helper may. All three languages. | **A row without its seat,** and an error that promises no change. | The cursor is `WITH HOLD`, so a commit runs its query, which fails. |
| The body rolls back, and runs more SQL. Python and Go. | **A row without its seat.** | Python runs the body outside auto-commit, for one more round trip. [The whole kind was closed later](../bugs/sql-after-a-rollback-commits-alone.md). |
| The body uses `SET LOCAL ROLE`, as for row-level security. All three. | **A seat without its row.** That role owned the prepared transaction, which the connection's role, and so the resolver's, may not end. | Deferred triggers run, and then the connection's role prepares. |
| The blocking call is given an `AsyncConnection`. | **A seat without its row,** and success, since no statement was awaited. | `TypeError`. |
| A restored cluster calls every earlier id that it never saw expired. | The resolver took that for a retention of seconds, and deleted the table of ids, which the manual says to compare after a restore. A resend of a whole sale raised **a false `Lost`**. | It deletes no id that is under two days old. |
| `VACUUM FULL` waits for a prepared sale, and the resolver's deletion of ids queues behind it. | The resolver ends nothing more, so all three wait for good. | A lock timeout. |
| A saved id is dated over three hours ahead. Seen in Python. | The cluster refuses both to commit and to cancel it, so its locks stay until that date is near. | All three refuse one that is two hours ahead, before any SQL. |

The two days cover the default retention. With a longer one, a restore or another cluster's resolver can still delete older ids too soon (argued).

## Held

- Eight asyncio callers, for 25 s, with three calls in ten under a recent id. 2,317 calls were cancelled, some twice, while their connections and two resolvers' were terminated, at up to ten a second. The 1,138 seats and rows agreed with each other and with every answer. No connection was left in a transaction or in another mode.
- Saved ids that had expired, were about to, were in capitals, or were no UUIDv7.
- The feed, over HTTP, with a token for one prefix: no prefix, an empty, shorter or repeated one, another store, and timers that cross the prefix either way, fire, fail or are cancelled. It showed nothing else, but for the other account of a transfer, as documented.
- That token was refused other partitions' timers and past balances. 29 past balances and a scan of 25 timers in pages of two were right, and a made-up `resume` was rejected.

The first two ran after most of the fixes.

## Only read, or not tried

Only read: the quoting of names, two applications under one id, and two clusters on one database.
Not tried: JDBC's and pgx's pools, power cuts, other versions of PostgreSQL, a real `resume`, the prefix over gRPC, and the new reads during faults or splits.
