# A laggard that led two old disks answered before its roll call

**How it showed.** In the simulator, in a search for siblings of [a stale answer](stale-answer-ends-roll-call.md). One replica of a decision group is cut off, and the other two acknowledge a sale. Those two are then restored from before it, and the laggard is elected.
A `resolve` that had been waiting was told `cancelled`, a moment before the shard's answer halted the group.

**Cause.** A replica that had seen a leader serve did not wait for its own roll call, so that an ordinary failover costs nothing. But it had seen that before the other two rebooted.

**Fix.** It notes each seat's generation and life whenever it hears a leader serve. If any has changed by the time it leads, it waits as the first leader after a start does: until every shard has answered, or for one second.

**Test.** `losses::a_laggard_that_leads_two_old_disks_answers_nobody_before_the_shards_have`, and the next.

**Cost.** Up to a second, if a member has restarted just before an election and a shard is out of reach. A shard that is silent for longer still [exposes the loss late](../../docs/recovery.md#a-whole-group-on-old-disks).

**Checked.** At first it waited only if a majority had taken new generations. An independent check got the same wrong answer with one replica down and one that had been vouched for by mistake, which takes none. That is the second test.
