# After a reboot, outcomes wait for a store that they never touched

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A whole decision group reboots while one shard has no majority. It gives no outcome, even of a sale in another store. If the whole catalog reboots while one decision group is down, nothing is sold.

**Cause.** Only the shards can show that [a rebooted decision group](restored-group-answers-too-soon.md) has forgotten no commit, and only the decision groups can for the catalog. Each waits for all of them.

**Towards a fix.** Not tried: give the commits that the group has at once, since no roll call can undo those. Cancelling an unknown id does need every shard.

**Expected to fail:** `open::waits::a_rebooted_decision_group_gives_outcomes_while_another_store_is_down` and `open::waits::a_rebooted_catalog_serves_while_one_decision_group_is_down`.
