# Healing copied one team's store to another team's host

**Fixed.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it showed.** A ledger node died. The only spare was on a host that had nothing but a node of seats. Thirty seconds later that host had the ledger, which it could read and corrupt. A split, a merge and `store add` chose their spares as blindly.

**Cause.** A spare belonged to no store, so any could take it.

**Fix** (`crates/model/src/layout/owners.rs`). A host is a store's own if the cluster file has put that store on it, and beside no other anywhere, and it has no coordinator. Its spares go to that store alone.

| option | verdict |
|---|---|
| Go by the stores that a host has now | The first spare to be used would claim a host that was added to replace one with three stores. |
| Give a store only to hosts that have had it | `init` gives most hosts two stores of three by chance, so a third of the spares would be out of reach. |
| Let `host add` name a store | A feature. Without it, a host that has only spares is for every store, as the documents say. |

**Cost.** `init` can keep a store apart by chance, and [its hosts' spares then heal no other](default-spares-heal-nothing.md). `status` says when no spare fits.

**Tests.** `homes::healing_gives_no_store_to_a_host_that_only_another_store_has_used`, and `spares_on_one_stores_own_hosts_go_to_its_splits_and_to_no_new_store` in `crates/model`.

The first try took each node of a cluster on one machine for a host, as the rule for spreading replicas does. No former holder could then serve another store, which four seeds and a scripted test showed.
