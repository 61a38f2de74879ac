# A takeover does not end over links of under 8 Mbit/s

**What you would see.** On links of under 8 Mbit/s, a shard that fails over during a large commit can go on changing leader.

**What to do.** Use faster links, or smaller commits.

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A shard restarts with one unlogged commit of 1 MB, on links of 2 Mbit/s. The commit takes 4 s to cross one. After 40 s it has not been logged, and the shard is in its 14th term. At 10 Mbit/s it is logged.

**Cause.** By [an earlier analysis](huge-page-deposes-leader.md), a page is given the time that it needs at 8 Mbit/s. It is then asked for again, and the copies hold up heartbeats.

**Towards a fix.** Not tried: send a large commit in pieces, and wait for as long as they arrive.

**Expected to fail:** `open::slowness::a_shard_is_taken_over_across_slow_links`.
