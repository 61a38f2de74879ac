# A shard waits for a decision group that it has nothing to do with

**Fixed**, by [closing the group](../closing-a-decision-group.md), which is the last idea in the table below. [One narrow case remains](group-and-leader-fail-together.md). The rest of this page is from before that.

**How it shows.** While any decision group has no majority, a shard that changes leader stops too, though most coordinators are up.

**Cause.** A shard's new leader must fence its predecessors at every decision group, and read their feeds. [A vote is not logged](../one-forced-write.md), so it cannot know that a group had nothing to do with it.

**Why it waits.** A decision group and the shard's leader fail together. In one history nothing was under way. In the other the leader had just voted for a seat, and the group had acknowledged the sale.
The shard's other replicas hold the same bytes in both, whichever seat it was. So they can serve no key. To tell them, each vote would have to reach a follower before it is given, with its effects, in memory or on disk.
That is not built: it would make every commit carry its writes over one more round trip. If the group fails first, the leader has time to tell them, which is what was tried.

**What ends it.** [Groups that have every coordinator](coordinator-majority-is-not-enough.md). No decision group then lacks a majority while the coordinators have one, which is all that the five seconds ask.
`twelve::a_shard_changes_its_leader_with_any_majority_of_the_coordinators` shows that.

**Tests:** `testing/defects/shard-waits-for-unrelated-group.py`, and `known_issues::a_shard_serves_through_a_healthy_decision_group_after_losing_one_node`, in the simulator.

## The fix that was undone

**What was built.** A decision leader told the shards every 100 ms that it served, for as long as it heard from a majority. A shard's leader that missed that for 300 ms *suspended* the group: it logged the votes that it held for it.
Until an entry *lifted* the suspension, no leader voted for that group or acted on its decisions. So a successor could claim just those votes' keys, and serve the rest. Only a leader whose fence was in the group could log either entry.

Independent checks sold a seat twice on earlier versions, which took two more rules. A date in the replicas' marks voided a suspension once a replica had been let in unverified, since old disks could lack the lifting.
And since a suspended group had no fence against an old leader, commits and refusals heeded the catalog's, so that refusals waited for a batch of timestamps.
It did not help if the group and the leader failed within about 450 ms of each other.

**How it was tested.** Both tests above passed, and the shard served 0.3 s after its leader's death. Each rule had a script and a planted bug.
A model of the rules broke no check in a million random histories, and four broken variants of it were caught. The simulator ran 2,700 seeds of a story that silenced groups under load while leaders changed.
On real processes an independent check silenced a group 51 times under load while shards' leaders were killed or stopped, and audited 26,678 sales: none was lost or made twice. Neither the model nor those runs showed what follows.

**Why it was undone.** Two histories that were safe on 714682b sold a seat twice. Each takes one machine of the shard that is resumed from a snapshot of its memory, with [no clock and no peer to show it](unseen-snapshot.md).
A successor that waits for every group reads the first sale. A double sale is worse than the wait.

1. The leader logs a suspension, and is resumed from before it. It votes for that group before it has a successor, and dies. The successor goes on without the group.
2. The leader and one follower log the lifting. The group sells a seat, the leader dies, and that follower is resumed from before the lifting. The two followers go on without the group.

In both, the followers hold what they would if the leader had died during the suspension, when they must serve. So no rule among the shard's replicas alone closes either.

**What is left to try.** These were thought through, and none was built:

| idea | verdict |
|---|---|
| The leader has itself confirmed when it sees a gap in the group's words | No. The words that it missed can still be delivered, in order, after it is resumed. |
| The decision leader watches for a gap in acknowledgments, and then wants the shard's leader confirmed | Could close the first, if a suspension counted only once every replica had it. But on a slow link or under overload there is always a gap, so every vote would take another round. It does nothing for the second. |
| A lifting counts only once every replica has it | Closes the second, but with one follower down the group would never be served again. |
| The catalog logs each suspension and each lifting before it counts | **Left to try, and should close both.** A successor hears from the catalog anyway, and a decision leader does with each timestamp. Votes would name the last lifting. It changes the catalog's log, and what votes, timestamps and pages carry, and a restored catalog must be allowed for. |

`silent_group.rs` in the simulator keeps both histories as ordinary tests, with the others that broke earlier versions: a resumed leader's vote and its refusal, and shards on old disks. Any later attempt must pass them.
The first two are `nor_is_a_seat_sold_again_that_it_sold_before_it_had_a_successor` and `a_follower_that_is_resumed_from_the_time_of_the_silence_helps_to_sell_no_seat_again`.

One rule was kept, since it does not depend on suspensions. After a new connection, a shard's leader puts off new branches until a majority has confirmed it. It now does so with those that were waiting, too.
