# A decision group that has a leader, and does not answer, stops takeovers

**What you would see.** A shard loses its leader, and sells nothing. One decision group has a leader, but has halted or cannot be reached from that shard.

**What to do.** Mend the link, or see to the halt that `status` names.

**Open.** A shard's new leader needs every group's fence, unless the catalog has [closed](../closing-a-decision-group.md) that group. It closes only one that has no leader.

**Expected to fail:** `open::waits::a_shard_changes_leader_though_one_decision_group_cannot_be_reached_from_it`. It has the group that cannot be reached.
