# Two replicas that have every sale between them do not refound their shard

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** One replica is away, and another has rebooted or lost its disk. The shard waits if the furthest log belongs to a replica that is still copying its table, or to one that reaches no coordinator. [Recovery](../../docs/recovery.md#shards-that-refound-themselves) lists the other cases.

**Cause.** A [founder](../refounding.md) must have a table, and must ask each decision group itself.

**Towards a fix.** Not built: a hollow founder, and asking by way of a peer.

**Expected to fail:** `open::waits::a_shard_is_refounded_though_its_furthest_log_is_hollow` and `open::waits::a_shard_is_refounded_though_its_founder_reaches_no_coordinator`.
