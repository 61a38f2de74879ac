# A store node's certificate is good for a coordinator's URL

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A store node shares a host with a coordinator, as `init` arranges. Its certificate passes the check that `curl`, browsers and generated clients make of that coordinator. Whoever has taken it over can listen on the coordinator's port while that is down, and collect tokens.

**Cause.** Every node's certificate names its host, and comes from the same authority. Only our clients also check the node's name.

**Towards a fix.** Leaving the host out of a store's certificate was [rejected](../knowing-a-coordinator.md). Not tried: an authority for the coordinators alone.

**Expected to fail:** `test_a_store_nodes_certificate_is_not_good_for_a_coordinators_url` in `tests/test_open_bugs.py`.
