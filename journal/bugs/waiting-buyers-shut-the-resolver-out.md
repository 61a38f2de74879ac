# Buyers who waited for a prepared row shut the resolver out

**Found by** an independent check of outside tools, in 0.4.

**How it showed.** PostgreSQL restarted with a sale prepared, under more buyers than connections. The buyers came back first, and all waited for that sale's row. The resolver got no connection, and sales stayed stopped.

**Cause.** Only the resolver could end the wait, and it competes for a connection with those who wait.

**Fix.** Each resolver holds a shared advisory lock. Before its SQL, a sale in Python, Go or Java asks whether any does. If none does, it waits until each of its application's prepared transactions has ended or is 2 s old, and ends the old ones by their outcomes, as a resolver would.

| option that lost | why |
|---|---|
| Reserve a connection | Before PostgreSQL 16 that takes a superuser, and it is a setting that every operator must know of. |
| A lock timeout, or quicker tries by the resolver | Other buyers take the connections that come free, and a pool never frees any. |
| End only what was prepared before the server started | It misses a failover, and the restart that follows one backend's crash. |

**The first fix was incomplete.** A sale that got no answer about such a transaction went on, and waited for its row. An independent check showed the same deadlock after an outage of both sides (`buyers-shut-the-resolver-out-after-an-outage`). That sale now fails before its SQL, as unavailable, or as unknown if its id was saved.

Sessions that make no sales can still take every connection.

**Tests.** `test_a_sale_ends_what_is_overdue_while_no_resolver_can_connect` and the one after it, in `sdk/conformance/test_postgres.py`.

**Cost.** One more round trip to PostgreSQL in each sale, before it holds any lock. Without a resolver, or beside one of 0.4, a sale also waits for those that are prepared as it begins.

With [the other new round trip](triggers-message-cancels-every-sale.md), one Python caller's median sale took 9.0 to 11.4 ms, against 7.6 to 10.3 with the client of 0.4. That is five alternating runs of 400 sales, with 0 to 2.7 ms between the two of a pair, on a debug build and a machine at a load of 300.
A minute of `testing/drills/postgres.py kills` then had 178 kills, 12,873 seats and the same rows, no false answer, and locks that cleared in 2.09 s.
