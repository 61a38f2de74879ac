# Healing can copy one team's store to another team's host

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A ledger node dies. The only spare is on a host that has nothing but a node of seats. Thirty seconds later that host has the ledger, which it can read and corrupt.

**Cause.** A spare belongs to no store, so the planner may give it to any.

**Towards a fix.** Not tried: a node that has given up its replica already stays with its store if its host has no other store. The same rule could hold for spares.

**Expected to fail:** `open::trust::healing_gives_no_store_to_a_host_that_only_another_store_has_used`.
