# A restored catalog did not wait for a silent decision group

**How it showed.** An independent check found it by reading, and the simulator confirmed it. The second decision group acknowledges a sale, and the coordinators lose power at once. The catalog is restored from a backup that is three elections old.
The first decision group comes back, and the second cannot elect a leader. Timestamps were then issued below the sale's, and a read found the seat free.

A restored catalog had also forgotten the shards' fences, so a leader that had slept through its successor's election answered a read from its old table.

**Cause.** A catalog whose machines have all rebooted [waits for the decision groups](restored-group-answers-too-soon.md) to name their newest commits. But a second after the first had, it went on without
the rest, and one group's newest commit is no bound on another's. Their word was also unasked for, so it could be late, or a deposed leader's.

**Fix.** The catalog's leader asks, with a nonce, and waits for every group (`crates/coordinator/src/catalog/roll_call.rs`). A decision leader answers once a majority has confirmed it. It names the highest timestamp that it has used or still holds,
drops any that are on their way to it, and adds the fences in its log. The catalog logs those that it lacks before it opens.

Meanwhile `status` shows the catalog as waiting, and names the group. `vouch --rebooted --yes`, or `vouch --name LEADER --yes`, excuses the groups that are down. The catalog then goes on as it used to: after a second, if one group has answered and none has halted.

**Tests.** `losses::a_restored_catalog_serves_no_stale_read_while_a_decision_group_is_silent` and the two after it, and `status_says_whom_a_rebooted_catalog_waits_for_and_the_same_command_ends_that`.

**Cost.** After all of the catalog's machines have rebooted, one decision group that is down stops every read and commit until it is back or an operator vouches. Outcomes can still be had. After a power cut of the whole cluster that is
nothing new, since [each shard needs every group](shard-waits-for-unrelated-group.md) then. The peer protocol has one more message, and the catalog's log entries one more field.

**Considered.** A silent group's replicas could name the newest commit in their logs. That helps only while a majority of them are up and wait for a `vouch` anyway, and they may have been restored with the catalog.
The shards do not know of a commit that they had yet to log, and a store that lied could use up the catalog's terms.

**Checked.** An independent check read it. It found only that a `vouch` is forgotten if the catalog changes its leader within a second. That [is fixed](vouch-needs-no-flag.md#a-vouch-for-the-catalog-was-forgotten).
