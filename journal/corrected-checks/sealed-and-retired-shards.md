# Two of the simulator's checks, and shards that are being replaced

**What changed.**

- `testing/sim/src/cluster/idleness.rs` failed a run in which a shard kept requests waiting with no key held. It now excuses a leader whose own layout says that it is sealed, if all that waits is branches in queues.
- `testing/sim/src/recovery/demand.rs` watched the keys of the shards that there were when the five seconds began. It now watches those that own slots at each look, heirs included.

**Why.** A sealed parent must not vote until it hears the catalog's decision, however long that takes. A retired shard has no leader to ask.

**As strict?** Where no shard is split or merged, neither change has any effect. A sealed shard must still answer reads, and the five seconds still demand a commit in every slot's owner.

**An independent check** found both as strict. The first excuse has no limit of time, but the demand for a commit in every owner has.

It also found a change that had no page. `f98b7d10` let members change hands in a third of the seeds of `split`, and those seeds lost their harmed disks and the five seconds.
The story `split-alone` tells them as they were, and `cargo xtask test` has both. Still no seed of `split` has moves and harmed disks together.
