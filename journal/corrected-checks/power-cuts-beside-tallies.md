# Two scenes of restored disks, retold for tallies

Both tests were written beside [the tallies](../tallies.md), and failed once the two changes met. Neither demands less.

| test in `power_cuts` | what was wrong | now |
|---|---|---|
| `so_does_a_coordinator_that_has_run_on` | Another shard's tally halted the decision group, so the founder was never put to the test. | The other shards go back too. |
| `an_operator_can_then_choose_either_history_of_the_shard` | The earlier history has a tally that the decision group lacks, so that group rightly halts when it is chosen. | The test demands that halt, and vouches for it. |

**Review.** An independent review, by reading, accepted both. The first restores more disks, which takes a defence away, and demands the same. The second needs one more vouch, rightly: its decision group has lost a confirmed sale.
