# Shards ignore a decision group that was resumed in an earlier term

**Open.** It is what remains of [a bug that an independent check found](restored-group-forgets-a-fence.md).

**How it shows.** A decision group is resumed from snapshots of its memory, which lack some elections and no commit. It then commits nothing until its leader is restarted.

**Cause.** Shards ignore a term below the latest that they have heard of. They name that term only in a roll call, and a resumed leader holds none.

**Towards a fix.** Not tried: a shard answers such a request with its term. One that lies must not be able to depose every leader that way.

**Expected to fail:** `open::old_disks::a_decision_group_that_is_resumed_in_an_earlier_term_commits_again`.
