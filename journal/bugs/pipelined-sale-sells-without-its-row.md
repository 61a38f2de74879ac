# A sale in a psycopg pipeline sold its seat without its row

**Found by** an independent check of the clients, in 0.4.

**How it showed.** The manual's example ran inside `with connection.pipeline():`. The seat was sold, nothing was prepared, and the caller mostly heard `Pending`.

**Cause.** In a pipeline `execute` returns before its answer. The client took "no error yet" for PostgreSQL's vote, and its `finally` swallowed the error that came later.

**Fix.** Python and Go send the operations only after they have seen the tag `PREPARE TRANSACTION`. JDBC shows no tags, but answers before it returns, and `CLOSE ledgerline` in the same text fails unless the transaction is sound.
Python also refuses a connection or finisher that is in a pipeline, before any SQL, since such a sale could never succeed. A body may begin a pipeline of its own.

**Test.** `test_a_connection_in_a_pipeline_is_refused` in `tests/test_postgres.py`.

**Cost.** None.
