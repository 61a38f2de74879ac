# A store node's certificate was good for a coordinator's URL

**Fixed** for keys that this build makes. The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it showed.** A store node shared a host with a coordinator, as `init` arranges. Its certificate passed the check that `curl`, browsers and generated clients make of that coordinator. Whoever had taken it over could listen on the coordinator's port while that was down, and collect tokens.

**Cause.** Every node's certificate named its host, and came from the same authority. Only our clients also check the node's name.

**Fix.** `init`, `rekey` and `host add` give store nodes an authority of their own. `ca.crt` has only the coordinators'. The cluster file and the new `nodes-ca.crt` have both, so nodes of any build trust each other as before.

No fix can spare Prometheus: a caller that checks only `ca.crt` and the host accepts the store node on its own port exactly if it does on the coordinator's.
To leave the host out of a store node's certificate would need a common name for scrapers, which old certificates lack, so a cluster with old and new ones could not be scraped by one job.

**Cost.** Whatever calls store nodes without a cluster file needs `nodes-ca.crt`, once there are new keys.

**Limits.** Keys that 372662da made stay as they are until a `rekey`. An operator's own authority must sign the two kinds with different roots.

**Tests.** `test_a_store_nodes_certificate_is_not_good_for_a_coordinators_url`, and the last in `crates/security/src/issue/tests.rs`.
