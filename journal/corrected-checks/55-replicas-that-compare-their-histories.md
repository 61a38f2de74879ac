# Replicas that compare their histories

| change | why | as strict? |
|---|---|---|
| `a_table_from_before_an_accepted_loss_outlives…` tells the simulator that the returning replica may stop. | It now [gives up a log of the other history](../bugs/old-majority-reuses-a-term.md) at once, by a restart. | It demands the same files. |
| `a_replica_that_is_being_rebuilt_holds_up_nobody…` keeps the copy stalled after the power cut. | The copy could end without a leader, so its planted bug was missed. | Stricter. |
| A replaced leader that had a write under way comes back after 300 ms at least, and its monotonic clock shows that. | Its write makes the copy [a second old disk](../bugs/replaced-machine-returns.md), which the faults' own rule forbids. | It leaves out that case when no clock shows the pause. The case with a clock is fixed. |
| In random seeds, a replaced leader that had a write under way comes back after 300 ms at least, and its monotonic clock shows that. | If no clock shows it, [it counts an old acknowledgment](../bugs/replaced-machine-returns.md). | Weaker by that case, which is now an expected failure. The case with a clock is fixed. |
| `a_shard_whose_disks_have_all_gone_back_halts…` vouches with `--accept-loss`. | [That now needs the flag](../bugs/vouch-needs-no-flag.md). | Stricter: it first demands the refusal. |
| Two tests in `losses.rs` of a decision group that goes on from old disks vouch a second time, for its halted leader. | The first vouch [no longer switches off the roll call](../bugs/vouch-needs-no-flag.md). | Stricter: they now demand the halt, and then all that they did. |
| The planted `resumed-leader-ignores-its-followers-logs` removes the marks too. | They now arrive in time to hide it. | Its test passes without marks alone, and fails with both mistakes. |
| The simulator's operator vouches only in a group that has no leader. | It also vouched where [nobody had to](../operators-in-the-simulator.md). | Stricter. |

An independent check agreed with these changes.
