# A shard waits for a decision group that it has nothing to do with

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** While any decision group has no majority, a shard that changes leader stops too.

**Cause.** A shard's new leader must fence its predecessors at every decision group.

**Tried.** Nothing yet.

**Expected to fail:** `testing/defects/shard-waits-for-unrelated-group.py`, and `known_issues::a_shard_serves_through_a_healthy_decision_group_after_losing_one_node`, in the simulator.
