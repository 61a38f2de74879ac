# Telling new disks from lost ones

**Problem.** `bootstrap` must be safe to repeat after it was cut short, and must never form a
group that has lost all three disks: that shard would come back empty and sell its seats again.
Both cases look alike, with some groups formed and one with empty disks.

**Options.**

1. Form the catalog last, and refuse once it exists. A cluster that lost its *catalog* then looks
   half-formed, and would issue its timestamps a second time. Any fixed order has a last group.
2. Write "formed" to the catalog's registry at the end. Clients can commit before the marker is
   written, and the command would depend on a working catalog.
3. Tell two replicas of *every* group that they are new before telling the third of *any*.
   Nothing forms until a third is told. So once anything has formed, a group that is merely
   unfinished has two told replicas, and a lost one has none.

**Chosen: 3.** It needs no new state and no leader, and the rule is one small pure function
(`plan` in `crates/cli/src/bootstrap.rs`).

**Where it ends.** If every disk of every group is lost, the cluster cannot be told from a new one.
