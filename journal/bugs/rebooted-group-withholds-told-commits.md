# A rebooted group withheld commits that it had told

**Fixed** from cluster version 18, but for the last 100 ms before a reboot. **Found** by a review of [the fix that caused it](commit-told-without-a-tally.md), and reproduced on real processes.

**How it showed.** While a rebooted decision group [waited for a dead shard](roll-call-waits-for-a-dead-group.md), lookups of some acknowledged sales got no answer. c05bddb9 answers them.

| of 60 sales, those that could be looked up | c05bddb9 | before this fix | after |
|---|--:|--:|--:|
| Their store dies just after the last, and the power goes 3 s later | 60 | 54 | 60 |
| The power goes just after the last, and another store stays down | 59 | 55 | 53 to 59 |

**Cause.** Only a commit that had left every feed was told. A shard logs its commits in bulk, so a dead one's last stay in its feed for good, though other shards have their [tally](../tallies.md).

| option | verdict |
|---|---|
| Also tell a commit if a later one has left the feeds | It needs a new field in checkpoints, and does nothing for the last sales before a power cut. Not built. |
| Have the leader answer by the tallies that its roll call hears | A leader that is held up does not announce itself, so no gateway asks it. Not built. |
| Log each tally as it is acknowledged | One more entry after each commit of an idle group. Not built. |
| Have the waiting leader log the highest tally that it hears | Chosen. Every member then answers from its own table, as before. |

**Fix.** Each commit in a feed knows its count, in memory. After a checkpoint is loaded, that checkpoint's count stands in. A leader whose roll call is a second overdue logs `Record::Tallied`, and members tell the commits that it covers.

**Cost.** A roll call that ends in time logs nothing. Such lookups are answered from a second after the election.

**What still waits.** A commit whose tally only the dead shard has looks like one that has none. Another shard gets a tally every 100 ms, so those are the last before the reboot, as in the second row. To log each acknowledged tally with the next entry would cover most, and was not tried. Any commit in a feed waits until `upgrade finish`.

**A second bug,** found by reading. A shard's leader named a tally that was still on its way to its log. If that log had stalled since before the reboot, the commit was told, and old disks could later have cancelled it unseen.
It now names only what it has logged, which costs nothing. `tallies::nor_one_whose_tally_is_only_in_the_memory_of_a_shards_leader` fails with `unlogged-tally-is-named` planted.

**Tests.** `tallies::a_rebooted_group_tells_an_earlier_sale_of_the_store_that_it_waits_for`, which fails with `named-tally-is-not-shared` planted, and the test after it.
