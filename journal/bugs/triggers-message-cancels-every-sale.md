# A deferred trigger's message cancelled every sale

**Found by** two independent checks, of the clients and of outside tools, in 0.4.

**How it showed.** A deferred trigger raised a `WARNING`, and each such sale was aborted as `cancelled`. In Java a `NOTICE` was enough.

**Cause.** A warning from `PREPARE TRANSACTION` means that the wait for the standby was cancelled. `SET CONSTRAINTS` ran the triggers in the same text, so their messages passed for that.

**Fix.** All three clients send `SET CONSTRAINTS` by itself. To raise `client_min_messages` for it would have saved the round trip, but hides the messages from the application, and does not hide `INFO`, which JDBC lists as a warning.

**Test.** `test_a_deferred_triggers_message_cancels_nothing` in `sdk/conformance/test_postgres.py`.

**Cost.** One more round trip to PostgreSQL in each sale with SQL, with no flush.
