# A sale from a machine with a wrong clock kept its locks for hours, or for good

**Found by** an independent check of the clients, in 0.4.

**How it showed.** A machine was 8 h ahead, or two days behind. Each of its sales was prepared under an id that the cluster would neither commit nor cancel.

**Cause.** A client takes a lead of up to 6 h off its ids, and leaves any other error in them, for the cluster to refuse. With SQL that refusal comes after `PREPARE`. The one check compared a saved id with the client's own new one, which had the same error.

**Fix.** In all three languages, the bound client that makes these sales takes any lead off its ids. So a new id commits, and a saved one is held against the cluster's date before any SQL.
For a slow clock, it looks up a new id too, once a minute and whenever the clock has gone back, and rejects the sale if the cluster calls that expired.

**Wrong guess.** A first version moved a slow clock's ids forward to the date that the cluster tells, and passed the tests. But that date is only an upper bound. While one coordinator is down and another's clock is fast, it would have dated a right machine's ids ahead.

At first a lookup that had no answer counted as passed, as it always had for a saved id. An independent check showed that an outage then let such ids through (`slow-clock-locks-sql-during-an-outage`). Now no SQL runs until the cluster has said that the id has no outcome yet.

An id that expires between its lookup and its commit still stays prepared, and the resolver logs it.

**Tests.** `test_a_machine_whose_clock_is_wrong_locks_nothing` and `test_no_sql_runs_under_an_id_whose_lookup_had_no_answer`, in `sdk/conformance/test_postgres.py`.

**Cost.** One lookup a minute for each client that makes such sales.
