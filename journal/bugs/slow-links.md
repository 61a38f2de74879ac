# A takeover does not end over links of under 8 Mbit/s

**What you would see.** On links of under 8 Mbit/s, a shard that fails over during a large commit can go on changing leader.

**What to do.** Use faster links, or smaller commits.

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A shard restarts with one unlogged commit of 1 MB, on links of 2 Mbit/s. The commit takes 4 s to cross one. After 40 s it has not been logged, and the shard is in its 14th term. At 10 Mbit/s it is logged.

**Cause.** By [an earlier analysis](huge-page-deposes-leader.md), a page is given the time that it needs at 8 Mbit/s. It is then asked for again, and the copies hold up heartbeats.

**Attempts.** Both are in [a patch](slow-links.patch), and were run in the simulator only.

1. Each replica that the leader turns to gets twice as long as the last, and no follower is asked while a coordinator answers. The takeover then ends after 4 s, and the test still fails.
   There is a second cause: the replayed commit packs to 750 KB, which is sent whole, and holds up heartbeats for 3 s. Even a first piece of 64 KiB would outlast the followers' 210 ms.
2. With that, pieces begin at 16 KiB, and a shard sends an entry whole only if that follower has asked for a piece as large. The test then passes.

The second is not merged, since it would slow sound clusters. A follower's pace begins anew with each entry, so its largest piece can stay below the usual entry. By calculation, every entry of 270 KB would then take five round trips.

**Towards a fix.** Keep the follower's pace and the leader's mark for a term, and end an append before any entry that is over the mark. Then time a failover at the peak, and over regions.

**Expected to fail:** `open::slowness::a_shard_is_taken_over_across_slow_links`.
