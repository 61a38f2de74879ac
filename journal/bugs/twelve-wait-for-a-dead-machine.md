# After a power cut, twelve machines waited for one that was dead

**Fixed** for groups of six, eight, ten and twelve. **Found** by a review of the waits that were called unavoidable.

**How it showed.** Twelve hosts lost power, and one did not come back, or came back with an empty disk. Nothing was read or sold until an operator vouched.

**Causes.**

1. Rebooted replicas took each other's word only if every member had answered. That is [forced for five](four-of-five-stuck.md), where one good disk may have a commit. Of twelve, seven have it and five may be bad, so two good ones do.
2. The dead host's shards each needed a founder, and [no decision group would speak for one](laggard-speaks-for-restored-groups.md) after most of its members had restarted.

**Fix.** After half a second, a group of even size does without one answer. From cluster version 17, a decision group of six or more also speaks for a founder, if its roll call is over and every member that it heard had rebooted.
Such a founder begins a new *age* of eras, at the next hundred million, and overrules no replica of an earlier age. It founds beside an empty disk only if the third replica is there too.

**Evidence.** [The model](../../testing/models/old-disks.txt) now also begins just after a power cut, with as many old disks as the group survives, at every size from three to twelve. The rule holds, and doing without one more member breaks at each size.
Groups of four are explored in full. Most of the older cases of five, and some of three, were not run again. A unit test shows for every size that the code waits exactly when a commit could be missed. [The model of refounding](../../testing/models/refounding.txt) already let anybody found while the feed is intact.
On real processes, twelve hosts sold 1.7 s after their start with one dead, and 2.1 s with one emptied, against 1.6 s with all back. `e6b48afd` read nothing in 15 s. Those are single runs of an idle cluster, on a crowded machine.

**Cost.** Both rules are safe while a minority of each group's disks is bad. Beyond that, one case **used to wait, and now serves**: half or more of the coordinators are put back on old copies of their disks, and the only machine that knows better is off.
Every byte and message is then as after a power cut that killed that machine, so one cannot have both. Until it returns, seats that were sold since the copies can be sold again. That is now a case of [`unnoticed-old-majority`](unnoticed-old-majority.md). Groups of three and five still wait.

| with such copies | what happens | test in `power_cuts`, for six and twelve |
|---|---|---|
| A coordinator or a shard's replica that knows better is up. | Nothing is sold, as before. | `a_node_that_is_there_and_knows_better_stops_old_disks` |
| A coordinator has kept running, though it missed the sale. | The shard waited at first, and [now serves](../a-smaller-failure-is-never-worse.md). | `a_coordinator_that_has_run_on_knows_no_better_but_the_last_replica_does` |
| The machine that knows better returns. | Its group stops with two histories, and every file is kept. | `the_only_node_that_knows_better_stops_its_group_when_it_returns` |

That last stop can be needless: one of a shard's disks was an old copy, and all that the founder lacked was still in the feeds. The first draft overruled the returning replica instead, which hid the loss.

**What remains.** [Two dead machines](rebooted-replica-waits.md). The model also shows a wait if the absent member was back for a moment, and all five bad disks took their floor from an entry that only it has.

**Tests.** `power_cuts` in the simulator, the planted bug `even-group-does-without-two`, and [`twelve-wait-for-a-dead-machine.py`](../../testing/defects/twelve-wait-for-a-dead-machine.py).
