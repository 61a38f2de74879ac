# A shard waits beside idle spares

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A shard loses two nodes at once, and its survivor has every sale. Or a node of a new store dies before its shard has formed. Spares are idle, and none is used.

**Cause.** [The planner](../healing.md) moves a member only of a group that serves.

**Towards a fix.** Not built. A survivor can already refound its shard once it has an empty peer, and a shard that is forming has nothing to lose.

**Expected to fail:** `open::healing::a_shard_that_loses_two_nodes_at_once_is_healed` and `open::healing::a_store_is_added_though_one_of_its_nodes_dies_before_it_has_formed`.
