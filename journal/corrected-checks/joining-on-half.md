# Tests that demanded a join on the answers of half

[That rule sold a seat twice](../bugs/two-majorities.md).

| test | it demanded | it now demands |
|---|---|---|
| `twelve::seven_go_on_if_one_of_them_has_rebooted_and_wait_if_two_have` | Six admit a rebooted seventh. | As `rebooted_members_wait_for_seven_that_have_not`: they wait, and sell within five seconds of one more returning, with one rebooted and with two. Its old first half is `seven_go_on_though_one_has_rebooted_if_only_one_disk_can_be_old`. |
| `pieces::a_holder_moves_and_six_admit_a_seventh` | Six admit a newcomer, which has its piece. | As `a_holder_moves_and_seven_admit_an_eighth`: six do not, seven do, and it has its piece. |
| `rejoin::tests`, four of them | Half end a round. | A majority does. The two that demand a wait exactly when a commit could be missed now allow for a sound machine that has been replaced. |
| The scripts of the two bugs | A sale on the successor's side, before anything else was checked. | That side may wait. Once the network is whole they demand a sale, a leader and one history for every group, and every acknowledged sale, which they only printed before. |
| `limits.py` | By arithmetic, a newcomer under a limit needs a majority. | `holders.py` explores that, with a limit and without. |

The scripts have lost their controls, which only showed that the trigger was needed, and have gained twelve hosts and copied disks. All eight variants fail on release 0.4.

**One test had passed by luck.** `power_cuts::a_coordinator_that_has_run_on_knows_no_better_but_the_last_replica_does` puts every disk but two back, and demands that the shard's last replica stops the new history.
It cut the power about 40 ms after the sale. Whether that replica had logged that the sale was replicated then depended on the phase of its ticks, and so on how many round trips it took to form the cluster.
With this fix it failed for twelve members, and with one more round trip for six. In the trace of the first, the replica came back knowing three entries to be replicated, and the sale was the fourth.

That is [an open bug](../bugs/unnoticed-old-majority.md), which the next test stages on purpose, as an expected failure. This one is about the coordinator that runs on, so it now waits half a second after the sale, as `restore_all_but` does. Its checks are the same.
It no longer tries a cut just after the sale, in which it would fail or pass by chance until that bug is fixed.

**Review**, by a model that wrote none of this, from the diffs and from runs of the two scripts. It accepted the changes to the Rust tests and to `limits.py` as strict enough, though the two oracles of `rejoin::tests` are hard to check apart from the code.
It agreed that the test of `power_cuts` was wrong, and noted that the expected failure has its old window only for six members, and with no coordinator that runs on. It found three faults in the scripts:

| it found | what was done |
|---|---|
| With the fix neither script sells before the network is whole, so its check of sales is empty. It asked for the move's demand of a sale to come back. | Each has `--majority`, with one host fewer cut off, and then demands sales. With half cut off the move sold nothing in 21 runs, so that demand could not come back there. |
| The rebuild would not notice a rebuilt node that never started. | It requires that they run, and with `--majority` that the coordinator joins. |
| The rebuild failed 2 times of 7 with "some group has no leader", when a rebuilt node had given way, and `status` did not ask the old one. | After the first sale on the whole network it switches off the old machine, and starts any successor that has exited. |

A second review, by reading, found `--majority` and the checks of the rebuilt nodes stricter, and the changes to `forks` and `two_holders` as strict or stricter. It left three remarks, none of which is acted on yet:
`all.sh` does not pass `--majority`, so its runs check no sale. The move demands only one sale of 40. And a successor that has exited is restarted without a look at whether it gave way or crashed.
