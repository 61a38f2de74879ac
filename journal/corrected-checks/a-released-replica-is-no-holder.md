# A released replica is no present holder

Seed 5589799323890 of `upheaval` failed on `06781012`: "node 9 thinks that it has lost data of group 13, and it has not".

That shard had been replaced, and node 9 had rightly deleted its files and joined another. The simulator then gave it a layout from before that, so it opened an empty directory and waited.
The check is meant only for present holders, and compared the node's tenure by its own layout with that by the latest. The node took the latest in the very turn in which it gave its status. Neither layout then had a tenure, which passed for equal.

**The change.** `is_present_holder` demands that there is a tenure. Every replica that the latest layout names is checked as before. No node has changed.

**Review.** An independent check read it, and did not run the seed. Only one case has changed: that in which neither layout gives the node the replica.
The checks of bounds, lost commits and halts come before this test, and still cover that case. It is as strict for every present holder.
