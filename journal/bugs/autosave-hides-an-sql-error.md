# With pgjdbc's `autosave`, a sale committed after an SQL error that its body hid

**Found by** an independent check of the clients, from reading 0.4. The test below then showed it.

**How it showed.** With `autosave=always`, a body caught a failed statement and went on. The seat was sold without that statement's row.

**Cause.** The client relied on PostgreSQL to refuse all that follows an error. That driver returns to a savepoint of its own after each.

**Fix.** Java's guard remembers a statement's failure until the body itself returns to a savepoint, and fails the sale if it has not. To switch `autosave` off would have tied the client to that driver's classes.

The first fix forgot the failure at any return to a savepoint, even one that was set after it, as an independent check showed (`later-savepoint-hides-an-sql-error`). Until that return the guard now refuses every other statement, as PostgreSQL does.

**Test.** `test_jdbcs_own_savepoints_hide_no_error` in `sdk/conformance/test_postgres.py`.

**Cost.** A hidden error that the driver raises by itself in `execute`, such as a missing parameter, now fails the sale too.
