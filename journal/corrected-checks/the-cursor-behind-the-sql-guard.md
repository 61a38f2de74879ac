# The cursor behind the SQL guard

`test_a_body_that_hides_the_end_of_its_transaction_sells_nothing` sent its rollback `around` the guard, to test the cursor that stands behind it. [That way is now guarded](../bugs/failed-gather-commits-its-row-alone.md), so the test sends it `raw`, on the caller's own connection or on `pgconn`. Its assertions are the same.
`test_a_body_cannot_commit_its_sql_alone` and `test_sql_after_a_bodys_rollback_is_not_committed` keep `around` and gain `raw`.

**Review,** from reading, by a model that did not write it. As strict: the assertions are unchanged, and `raw` goes past the guard in all three drivers.
