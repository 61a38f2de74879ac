# With a long retention, a resolver deleted ids that a resend needed

**Found by** [an attempt to break sales with SQL](../runs/breaking-sales-with-sql.md), which argued it.

**How it would show.** A cluster keeps outcomes for a week. After a restore, or with another cluster's resolver on the same database, rows of `ledgerline_ids` went after two days. A resend then found a commit without its row, and raised a false `Lost`.

**Cause.** The resolver guessed the retention from which made-up ids were called expired. A restored cluster calls all of them so, and another cluster has its own setting.

**Fix.** `GET /v1/coordinators` tells `outcomes_s`, and the search begins there. A resolver that is told of more than a day notes it in the table's comment, and all go by the longest. A column for the cluster would have needed a migration, and a change in every client.

**Tests.** `test_ids_are_kept_by_the_setting_though_lookups_call_them_expired` and `test_another_clusters_resolver_keeps_ids_by_the_longest_retention` in `tests/test_resolver.py`.

**Cost.** One more field in that answer. A comment outlasts a lowered retention until it is removed.
