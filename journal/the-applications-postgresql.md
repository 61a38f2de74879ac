# A sale that includes the application's PostgreSQL

**Problem.** Three teams had to move their data at once to adopt Ledgerline. XA managers and ScalarDB let a team keep its database.

| option | verdict |
|---|---|
| A type of store on PostgreSQL | A shard keeps versions and runs branches again, so Ledgerline would have to own the tables. The user would lose their SQL. Not built. |
| SQL that follows the change feed | It exists, and is right for most tables. It cannot refuse a sale. |
| **`PREPARE TRANSACTION`, with the id's outcome as the decision** | Chosen. No node changes. It gives [no isolation across the two](../docs/postgres.md#what-holds). |

## The rules

Each was left out of the Python client in turn, and its test then failed. Go and Java run the same tests, but nothing was left out of them.

| rule | without it | test |
|---|---|---|
| A table of ids | A second call gives one seat and two rows. | `test_calls_under_one_id_take_effect_once` |
| The transaction must still be the one that was begun | After a hidden error or a rollback, the seat is sold without its row. | `test_a_body_that_hides_the_end_of_its_transaction_sells_nothing` |
| A warning from `PREPARE` is a failure | A cancelled wait for the standby passes for success. | `test_a_cancelled_wait_for_the_standby_sells_nothing` |
| `client_min_messages` must let that warning through | The same. | The same |
| `Ledgerline-App` | Another application's token rolls back a paid order. | `test_only_a_token_that_may_ask_for_the_application_ends_its_sale` |
| `Expected-Cluster` | So does another cluster at the same address. | `test_another_cluster_at_the_same_addresses_decides_nothing` |
| A second pool | Callers that wait for a prepared row take every connection, for good. | `test_callers_that_fill_a_pool_keep_no_row_locked` |
| Look for the id's row if nothing is prepared | A loss passes for success. | `test_what_an_asynchronous_failover_has_lost_is_called_so` |

## What changed from the prototype

- **A cursor stands in for the command's tag.** JDBC shows no tags. A cursor that is declared at the start cannot be closed after an error, nor after the body has begun another transaction, which the tag missed. A savepoint would do as well, but costs a subtransaction.
- **A resend waits only 2 s for its id's row,** and then resolves the id. The prototype waited for a resolver without limit.
- **The cluster and the application are checked before anything is prepared.** Otherwise a mistyped application leaves locks that no resolver may end.
- **The resolver asks 64 at a time, for each cluster apart.** A decision group that is down, or an old cluster's names, would have held up the rest.
- **It finds the retention by asking.** It looks up ids of doubling ages until one has expired, and deletes rows of twice that age. So there is no setting to keep in step.
- **An id that other content has taken is rolled back,** though it has committed. If the caller dies just then, the resolver commits it. So the manual says to use the id for nothing else.

## Measured

`testing/drills/postgres.py kills`, one minute: 108 kills of applications, 15 of coordinators, 8 of the resolver and 6 of PostgreSQL. There were 6,388 seats and the same 6,388 rows, and no false answer.
After the last applications died, their seven prepared transactions took 2.12 s. PostgreSQL's crashes were immediate shutdowns, not power cuts.
With [the body's guard](bugs/sql-after-a-rollback-commits-alone.md), another run had 181 kills, 7,025 seats and the same rows, no false answer, and 2.14 s.

Its `rates`, at a load average of 170 on 32 cores, as medians of three:

| commits a second | one caller | 32 callers | 8 callers, one hot row |
|---|--:|--:|--:|
| PostgreSQL, plain commit | 204 | 3,026 | 248 |
| PostgreSQL, two-phase | 92 | 1,476 | 102 |
| Ledgerline alone | 34 | 762 | 248 |
| Both | 26 | 677 | 33 |
