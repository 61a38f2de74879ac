# A sale did not await its synchronous standby, and the manual's first step stopped that standby

**Found by** a review of the manual's limits, and an independent check of outside tools, in 0.4.

**How it showed.** A server had a synchronous standby, but the session's `synchronous_commit` was `off`, `local` or `remote_write`. The seat was sold before the standby had flushed the SQL, so a failover could lose the row.
And whoever set `max_prepared_transactions` on the primary alone, as the manual said, had a standby that stopped replaying and shut down when promoted.

**Fix.** All three clients set `synchronous_commit` to `on` for the `PREPARE`, unless it is `remote_apply`. The manual has the standbys set first: a primary cannot see their setting.

**A standby that is not synchronous can still lose a sale's SQL,** and the call then says `Lost`. No client can mend that:

| option | why not |
|---|---|
| Wait until every standby has flushed | The standby that will lose the row is one that is cut off or down, and `pg_stat_replication` has no line for it. `test_what_an_asynchronous_failover_has_lost_is_called_so` stages just that. |
| Refuse a server with a standby that is not synchronous | It misses the same standby. To a role without `pg_read_all_stats`, a base backup and a replica for reports look like one, so either would stop all sales. |

The resolver warns of such a standby when it sees one.

**Test.** `test_a_cancelled_wait_for_the_standby_sells_nothing` in `sdk/conformance/test_postgres.py`, with `synchronous_commit = local`. The script for the manual is `testing/defects/manuals-first-step-stops-the-standby.py`.

**Cost.** A session that had opted out now waits for the standby, once in each sale.
