# A fixed topology, in groups of three

This was part of the starting design. It is argued here, and was not measured against the alternatives.

**Problem.** Every node and client must agree on which shard has a partition and which group decides an id. If two ever
disagree, a seat can be sold twice.

**Options.**

- *A map in the catalog, with moves and splits.* Every message would carry the map's version, and a move would have to take
  a shard's feeds, claims and old versions along.
- *A file that all have, whose fingerprint is in every greeting and on every disk.* Chosen. A node with another file is
  refused. Addresses are not in the fingerprint, so a machine is replaced by starting its node elsewhere on an empty disk,
  with no change of Raft's membership.

**Why always three.** "Both others" and "any one other" are then the only quorums, which keeps
[rejoining](telling-new-disks-from-lost-ones.md) short enough to check by eye. Five would survive two failures, and write
two thirds more to [disks that are already the limit](disk-bandwidth.md).

**The price.** There is no resharding, so a cluster must be laid out for the size that it will reach. And
[one lost disk beside one reboot](one-lost-and-one-rebooted.md) waits for an operator, where five replicas would go on.
