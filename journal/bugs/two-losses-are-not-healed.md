# A shard waited beside idle spares

**Fixed,** for two losses at once and for a shard that has yet to form. The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A shard loses two nodes at once, and its survivor has every sale. Spares are idle, and none is used. So it was if a node of a new store died before its shard had formed.

**Cause.** [The planner](../healing.md) moved a member only of a group that served.

**What is fixed.** A shard that has no fence in the catalog, and whose replicas still wait in term 0, has no commits. Its silent member is moved, and the new holder is bootstrapped like the first ones.

**The attempt that failed.** In `b7e49406`, a survivor that had been alone for 30 s held its log against the feeds. If it could [refound](../refounding.md) the shard, the planner gave one silent member to a spare. That passed the test below, and was undone.

An independent check lost confirmed sales with it. Of the two that went down, one was a sale behind, and the planner moved the other. The newcomer skipped to a position that only the survivor and that former holder had reached, and by joining gave up its inheritance.
The survivor lost its disk during the copy. Both others came back, yet no member had a whole table, and the vouches that `status` offered gave up the sales. Without a spare, the same lost disk costs nothing.

The planner cannot ask two silent nodes which has the second copy. So the newcomer now [copies the survivor before it joins](../healing-from-the-last-replica.md).

**Tests.** `open::healing::a_store_is_added_though_one_of_its_nodes_dies_before_it_has_formed`, `open::healing::a_shard_that_loses_two_nodes_at_once_is_healed`, `healing::so_are_two_whose_survivor_lacks_a_sale`, the scripts in `survivors`, and [`two-losses-are-not-healed.py`](../../testing/defects/two-losses-are-not-healed.py).
