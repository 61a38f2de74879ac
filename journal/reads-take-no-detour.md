# A coordinator that is cut off from one shard's leader cannot read that shard

**Open.** It is what remains of [nobody-relays](nobody-relays.md). It costs time, and gives no wrong answer.

**How it shows.** Reads of that shard time out at that coordinator for as long as the link is cut, unless the shard changes its leader. Other coordinators serve them.

**Cause.** Detours are found from the reminders that coordinators exchange, and store nodes send none.

**What was considered.** Nothing was built. A late read could be handed to another coordinator. But a read that is late is far more often slow than cut off, and doing it twice would add to an overload. It needs evidence of the cut first.

**Test.** `detours::a_coordinator_that_is_cut_from_a_shards_leader_alone_can_read`, an expected failure.
