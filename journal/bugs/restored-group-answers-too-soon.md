# A restored decision group answered before the shards had

**How it showed.** All the coordinators came back on backups, a few seconds before the stores did. Meanwhile `resolve` called a paid order aborted.

**Cause.** Only the shards can tell that a whole group is old. A new leader asks them, but gave up waiting after one second.

**Fix.** Until the group has served since all its machines booted, its leader waits for every shard, however long that takes. A restart does not end that wait, and does not begin one.
A shard without a leader answers through a majority of its replicas, so one store machine that stays away after a power cut holds up no other shard.

`status` says `its roll call needs` and names the shards. `vouch --rebooted --yes` or `vouch --name LEADER --yes` ends the wait. The leader goes on asking, and halts if the shard later knows better.

The catalog had the same gap. The recorder restored it together with every decision group, and it issued timestamps a second time, so reads missed commits though the groups had halted.
After all its machines have rebooted, it now issues none until every decision group serves and has named its newest commit. One that is down was at first waited for only briefly, which [was not safe](restored-catalog-outwaits-a-group.md).

**Tests.** `losses::a_catalog_that_is_restored_with_its_decision_group_serves_no_stale_read`, `losses::a_roll_call_after_a_reboot_waits_for_every_shard` and the three after it, and `status_says_whom_a_roll_call_waits_for_and_one_command_ends_every_wait`.

**Cost.** After a whole decision group has rebooted, a shard with no majority holds up all of that group's outcomes. After the whole catalog has, a decision group that is down or halted holds up everything.

An independent check found that, in a first version, ending the wait by hand switched the roll call off for good. See also [the rule](../old-disks.md).

An independent check ended a roll call by hand in both ways after the last fixes. The files that had been set aside were kept, and the group halted when the shards returned.
