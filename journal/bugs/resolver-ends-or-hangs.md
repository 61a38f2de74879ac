# The resolver ended, or hung, over things that PostgreSQL may do

**Found by** two independent checks, of the clients and of outside tools, in 0.4. In each case a prepared sale kept its locks.

| script | cause | fix |
|---|---|---|
| `resolver-dies-in-an-ascii-database` | psycopg gave names as `bytes`. | The connection's encoding is always UTF-8. A name with other bytes is passed over, since it would fail the whole query. |
| `resolver-stays-with-a-hung-primary` | No query had a limit, and a hung server's kernel answers keepalives. | A connection is given up after 3 s of silence. |
| `read-only-spell-ends-the-resolver` | It caught only some errors, and connected with `read-write`. | It catches all, and connects with `primary`. An error about one transaction, or about old ids, holds up nothing else. |
| `resolvers-that-start-together-exit` | It caught one of that race's three errors. | The same rule: it tries again. |
| `resolver-with-admin-keeps-every-id` | It learnt the date from an empty read, which `admin` may not make. | It asks `/v1/coordinators`. |

The mirror had the first bug a release earlier, and had the second still. Both programs now connect through `postgres.connect`. The mirror may rightly wait for hours, as behind another's copy, so it has no limit, and pings a silent server instead.

A limit alone would have left a backend behind for each `COMMIT PREPARED` that awaits a dead standby. So the resolver awaits none: the standby has the prepared transaction, and after a failover that is ended again.

**Tests.** `tests/test_resolver.py`.

**Cost.** A resolver that may not make its table now logs that and keeps trying, where it used to exit. The two programs need libpq 14.
