# `bench` writes to real data

**This is open.** No fix has been tried yet.

**Found** by its author, who [recorded it](../the-safest-layout.md#when-bench---cluster-needs-consent).

**How it shows.** `bench --cluster` asks for no consent on a cluster without tokens that was empty at its first run, although it has gone live since. Its ledger entries stay for ever.

**Cause.** Only an application's token shows that such a cluster is in use.

**Expected to fail:** `test_a_benchmark_asks_before_it_loads_a_cluster_that_has_gone_live`.
