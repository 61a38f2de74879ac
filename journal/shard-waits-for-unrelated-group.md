# A shard waits for a decision group that it has nothing to do with

**Open with groups of three or five.** It costs time, and has given no wrong answer.

**How it shows.** While any decision group has no majority, a shard that changes leader stops too, though most coordinators are up.

**Cause.** A shard's new leader must fence its predecessors at every decision group, and read their feeds. [A vote is not logged](one-forced-write.md), so it cannot know that a group had nothing to do with it.

**Why it has to wait.** A decision group and the shard's leader fail together. In one history nothing was under way. In the other the leader had just voted for a seat, and the group had acknowledged the sale.
The shard's other replicas hold the same bytes in both, whichever seat it was. So they can serve no key. Only a vote that is logged before it is given would tell them, which is a second forced write in every commit.

**What ends it.** [Groups that have every coordinator](coordinator-majority-is-not-enough.md). No decision group then lacks a majority while the coordinators have one, which is all that the five seconds ask.
`twelve::a_shard_changes_its_leader_with_any_majority_of_the_coordinators` shows that.

**Designed, and not built.** If the group fails first, the shard's leader could log that it votes for that group no more, and its successors need not wait for it. That would pass both tests below, whose shard is idle.
But under load the group leaves votes in doubt, and then the leader can log no such thing. It would have to log those branches too. Its successors would claim their keys again, and merge them with later commits when the group returns.
That is a second way to take over, on the path that keeps a seat from being sold twice, and it would still not help when both fail together.

**Expected to fail:** `testing/defects/shard-waits-for-unrelated-group.py`, and `known_issues::a_shard_serves_through_a_healthy_decision_group_after_losing_one_node`, in the simulator.
