# A shard waits for a decision group that failed together with its leader

**What you would see.** A shard stops if its leader fails within about 2 s of a decision group's loss of its majority, and [in rarer cases](../../docs/recovery.md#while-a-decision-group-is-down) later.

**What to do.** Bring the decision group back. With the default groups, of all the coordinators, it cannot happen while a majority is up.

**Open with groups of three or five.** It costs time, and gives no wrong answer.

**How it shows.** A decision group loses its majority, and a shard's leader fails before it has [parked](../closing-a-decision-group.md) that group, which takes about two seconds. The shard then serves nobody until the group is back.

[An independent check](../runs/promises-on-the-final-build.md) saw such a wait twice with no leader failing: after a voluntary handover, and when a merge committed 0.08 s before the groups failed.
The second cost 16 s, and 155,442 buyers gave up. Scripts reproduced both, and [both are cured](../a-leaders-farewell.md): the shard serves once the group is closed.
A handover still counts as a failure if the leader's log is stalled, or if the leader had not finished its own takeover.

**Why it waits.** The leader may have voted for any seat just before it failed, and the group may have acknowledged that sale. The shard's other replicas hold the same bytes either way.
Only votes that reach a follower before they are given would cure that, at the price of another round trip in every commit.

**Expected to fail:** `closing::a_shard_serves_though_its_leader_fails_together_with_a_decision_group`, in the simulator.

## In the recorder

This is why nothing commits for 7 or 8 s in `destroy-twice`. Before the destroyed nodes are replaced, that scene pauses every leader for up to 8 s. It means to leave each group a majority, but counts the destroyed nodes as up.

We ran it alone on `a1c49abf`, and read the nodes' logs. Three decision groups and one shard had no majority. The five other shards had new leaders at once, and the catalog closed the three groups within 1.6 s more.
But the old leaders were paused, and could park nothing. The gap in commits was 7.96 s, which is the pause.
A second later the scene kills every store node for 3 s, so some buyers pass their 10 s. On eight cores, 18,109 gave up.

The scene's second loss can do the same, if the catalog's leader shares a decision group with the destroyed coordinator. That wait is counted, and [has failed run 24](../runs/promises-at-version-14.md#the-waits).

With only the two losses that healing promises to survive, [nobody gives up](../runs/healing-and-growing.md).
