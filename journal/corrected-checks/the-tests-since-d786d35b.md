# The tests that changed after `d786d35b`

An independent check read each change to an existing test, drill, model or planted bug, up to `a5a4be66`. Unit tests were compared function by function, so that those which had moved were compared too.
It did not run the planted bugs.

## Looser

| change | what was lost | now |
|---|---|---|
| `43a726f2`: the simulator's consumer of the feed kept its backlog for up to four pages | It had begun afresh for each page, and seed 1000018 of `split` had just failed on that. | Undone in `f9600051`, which also mends the reader. Before that, the old consumer passed 317 runs of `split`, `split-alone` and `archive` on `f6443476`. |
| `26d73934`: saved clusters sold only after `upgrade finish` | None sold at version 12. | Undone. See [version 13](version-13.md). |
| `earlier-clients.sh` edits the cluster file | The released programs cannot read a new cluster's file. | **Stays.** See the same page. |
| `overruled-era-is-kept` removes two defences | A test of the first alone. | **Stays.** See [its page](planted-bugs-behind-later-defences.md). |
| The simulator's clusters, and every new real one, begin at version 13 | An upgraded cluster runs at 12 until `upgrade finish`. No random fault meets that version any more. | **Stays.** Two scripts, the saved clusters and the drill of upgrades use it. |

## As strict, or stricter

| change | verdict |
|---|---|
| `19d2b982`: two scripts in `testing/defects` | Only the path of the workload changed, which had named no file. |
| `a_store_node_cannot_fire_a_timer_that_has_been_cancelled` | It must now pass, with the same body. |
| The scripts of the hand-back, in `reach.rs` | They gain two cases and two assertions. |
| `Sent::fence` | It also matches a fence that names its shard, so scripts that hold fences back hold all of them. |
| The simulator's `healing.rs`, `splitting.rs` and `nemesis.rs` | Code moved for the story `upheaval`. The older stories roll the same dice in the same order. |
| The model of closing | It gains a farewell, three cases and two mistakes. No older case can reach the farewell. |
| The client's tests of a crowd | They name an allowance where they had a flag, and expect the same numbers. One was renamed. |
| The tests of a decision group's entries | They pass the new limit of bytes, and expect the same. |
| Backups, exports, healing and alerts, on real processes | They only gain assertions, but for [one](cancelled-after-a-restore.md). |
| The conformance suite's export | The page size of 2 moved from the drivers to the test. |
| The drills | They gain runs and checks. As before, the archive's drill prints the sale's audit, and does not fail on it. |
| Planted bugs whose code moved | Each makes the same mistake, and has the same catcher. |
| `cargo xtask plant` | Its control is now the very run that failed, with no mistake switched on. That shows as much. Lint also compiles each edit. |
| Other tests, of the API, the clock, the peer and the replica | Only names, types and new fields. |

The recorder's own check [of restored carts](a-restored-cart-that-was-paid-for-later.md) was corrected, and reviewed by another reader.
