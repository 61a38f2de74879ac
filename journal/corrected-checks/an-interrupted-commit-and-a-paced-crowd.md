# An interrupted commit, and a paced crowd

| change | why | as strict? |
|---|---|---|
| `a_lookup_finds_the_outcome_of_a_commit_that_was_interrupted` moved from `open::waits` to `orphans`, and lost its mark | [It passes](../bugs/resend-waits-out-a-flood.md#a-leader-that-dies-between-the-votes-and-the-decision). | It waits 4 s from the restart, not 5 from the election, demands one outcome of the lookup and a resend, and has groups of three, five and twelve. The old scene with a power cut is the new expected failure. |
| The constant `PACED` in the tests of `crates/client/src/backlog.rs` has a value for the new field `assured` | The share that a crowd always has is now [apart from what it may fill](../first-tries-first.md#clients-that-keep-to-their-windows). | No assertion changed. They test the backlog under that allowance, and a hopeless crowd's is now smaller. `driver::tests` covers that one. |

**Review.** A tester who wrote neither change read both, and found no weaker assertion. [Its page](../runs/overload-reviewed.md) has the rest.

- The first test is stricter in its time and its sizes. But its scene is another one: only the leader restarts, so a shard remembers the id. The move thus ends only part of the bug, as the new expected failure says.
- The second gives `assured` the share that the constant had before, so those tests show nothing about a hopeless crowd. Only the driver's model and one test of the pace do.
