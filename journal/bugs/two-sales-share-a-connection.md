# Two sales could be under way on one connection

**Found by** an independent check of the clients, from reading 0.4.

**How it would show.** Two threads began sales on one JDBC connection. Both found it between transactions. One then ended the transaction and went back to auto-commit, and the other's SQL committed by itself.

**Cause.** The check of the connection came long before its transaction began. Python's had the same gap. A pgx connection may not be shared at all.

**Fix.** In Java and Python a sale first claims its connection, and a second is refused.

**Tests.** `test_a_second_sale_on_the_same_connection_is_refused`, in `sdk/conformance/test_postgres.py` and `tests/test_postgres.py`.

**Cost.** None.
