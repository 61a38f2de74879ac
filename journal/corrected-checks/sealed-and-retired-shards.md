# Two of the simulator's checks, and shards that are being replaced

**What changed.**

- `testing/sim/src/cluster/idleness.rs` failed a run in which a shard kept requests waiting with no key held. It now excuses a leader whose own layout says that it is sealed, if all that waits is branches in queues.
- `testing/sim/src/recovery/demand.rs` watched the keys of the shards that there were when the five seconds began. It now watches those that own slots at each look, heirs included.

**Why.** A sealed parent must not vote until it hears the catalog's decision, however long that takes. A retired shard has no leader to ask.

**As strict?** Where no shard is split or merged, neither change has any effect. A sealed shard must still answer reads, and the five seconds still demand a commit in every slot's owner.

**Review.** None yet.
