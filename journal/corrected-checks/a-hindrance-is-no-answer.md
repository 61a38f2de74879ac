# A hindrance is no answer

The simulator demands that a decision leader does not throttle a shard that has answered its newest branch (`testing/sim/src/cluster/idleness.rs`). It took every reply
for an answer, but for `Freed` and `Probed`. [The new `Hindered`](../explaining-one-transaction.md) says that a branch has *not* been answered, and why. A swamped shard sends it while
it is rightly throttled, so `a_leader_that_is_swamped_stays` failed. The check now passes over it too.

**As strict?** Every message that there was before counts as it did, and no script changed.

**Also.** `aborts` in `crates/cli/tests/cluster/http.rs` compared an abort's whole body, which now has `at`. It still does, and demands that `at` names the blamed operation's store, partition and key.

**Review,** from reading, by a model that wrote neither change. Both are as strict.

- The leader, too, turns a `Hindered` aside before it notes a reply for its throttle. The vote or refusal that follows one still counts as an answer.
- `aborts` still compares the whole body. Within `at` it does not check `shard`, and either account of a transfer will do.
- The same commit has the simulator take `Blamed` for an outcome. The history stores that as a plain abort, so every check of outcomes still sees it.
