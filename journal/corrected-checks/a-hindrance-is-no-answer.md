# A hindrance is no answer

The simulator demands that a decision leader does not throttle a shard that has answered its newest branch (`testing/sim/src/cluster/idleness.rs`). It took every reply
for an answer, but for `Freed` and `Probed`. [The new `Hindered`](../explaining-one-transaction.md) says that a branch has *not* been answered, and why. A swamped shard sends it while
it is rightly throttled, so `a_leader_that_is_swamped_stays` failed. The check now passes over it too.

**As strict?** Every message that there was before counts as it did, and no script changed.

**Review.** There has been none yet.
