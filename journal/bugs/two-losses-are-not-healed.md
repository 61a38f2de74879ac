# A shard waited beside idle spares

**Fixed.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it showed.** A shard lost two nodes at once, and its survivor had every sale. Or a node of a new store died before its shard had formed. Spares were idle, and none was used.

**Cause.** [The planner](../healing.md) moved a member only of a group that served.

**Fix.** From cluster version 17, a sound replica that has been alone for 30 s holds its log against the feeds once a second, and tells the census if it could [refound](../refounding.md) the shard. The planner then moves one silent member.
The survivor founds beside that newcomer, and the other member is healed as usual. A former holder that runs on meanwhile is the twin of [the model](../../testing/models/refounding.rs).

A shard that has no fence in the catalog, and whose replicas still wait in term 0, has no commits. Its silent member is moved too, and the new holder is bootstrapped like the first ones.

Moving a member without that glance was rejected. A survivor that lacks a sale, or that no decision group speaks for, would stay stuck, and a holder that came back rebooted would by then count as an old disk.

**Cost.** If the two were only cut off, one of them has to copy the table again.

**What it broke.** Its own test found [a leader that marked a later era](deposed-leader-marks-a-later-era.md).

**Tests.** `open::healing::a_shard_that_loses_two_nodes_at_once_is_healed`, `open::healing::a_store_is_added_though_one_of_its_nodes_dies_before_it_has_formed`, `healing::so_are_two_whose_survivor_lacks_a_sale` and `healing::two_that_were_given_up_for_a_survivor_may_return`.
