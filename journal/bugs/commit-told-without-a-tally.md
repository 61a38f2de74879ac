# A commit was told that no shard knew of

**Fixed.** **Found** by reading, and reproduced in the simulator. It has not been tried on real processes.

**How it showed.** The power went after a commit was replicated, and before any shard had heard of it. While the rebooted group [waited for a shard](roll-call-waits-for-a-dead-group.md), it told the client "committed".
Its disks were then put back from a backup, nothing exposed them, and the id was cancelled.

**Cause.** Any member gave that answer from its own table, and so went round the leader's wait for a [tally](../tallies.md).

| option | verdict |
|---|---|
| Send such answers through the leader's wait | After a power cut no shard acknowledges a tally until the group serves. So each would still be told without one, a second later. And a leader that is held up may have entries that the group gave up, which it must not tally. Not built. |
| Tell only a commit that has left every feed | Chosen. Its shards have logged it, so they expose disks that lack it. It needs no new state. |

**The other ways to a client.** The leader waited only for a list of responses. That left out an administrator's refusal that says "committed by another application", and the answer for an id that is cancelled after a restore.
Now every response waits but "undecided" and "unavailable". Timers fire through the leader, and gateways keep no outcomes. A read or the change feed [can still show a commit](unnoticed-old-majority.md#what-remains) a moment before its tally is logged.

**Cost.** While a rebooted group waits for a shard, commits that a shard had yet to log waited too. Now they do [only if no shard names their tally](rebooted-group-withholds-told-commits.md).

**Tests.** `tallies::a_rebooted_group_tells_no_commit_that_no_shard_knows_of` and `applications::an_administrator_hears_of_anothers_commit_no_sooner_than_a_shard_does`. Both failed without the fix.
