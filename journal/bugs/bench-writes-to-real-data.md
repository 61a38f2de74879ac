# `bench` wrote to real data

**Fixed.** **Found by** its author, who [recorded it](../the-safest-layout.md#when-bench---cluster-needs-consent).

**How it showed.** `bench --cluster` asked for no consent on a cluster that was empty at its first run, although it had gone live since, without tokens or under the root token. Its ledger entries stay for ever.

**Cause.** Only an application's token showed that such a cluster was in use.

**Fix.** Without `--yes`, a later run reads the three stores, and stops at the first partition or account that is not named for a run which the cluster has had. Any other store must be empty.
Comparing the count of commits with the last run's would be quicker, but one run that is interrupted would spoil it.

**Cost.** Each such run first reads all that the earlier ones wrote. `--yes` skips that.

**Test.** `test_a_benchmark_asks_before_it_loads_a_cluster_that_has_gone_live`.
