# An explanation blamed a seat for a frozen store

**Found by.** An independent check that followed the guide, on release 0.4.

**How it showed.** After 0.15 s for a seat and 1.6 s for payments, all the time was put down to the seat's holder.

**Cause.** The trail kept a shard's wait after that shard had voted, and the narrator preferred any wait to the slowest shard.

**Fix.** A wait that is over is dropped once another shard has taken longer. If another took over 100 ms but was not the longest, both are named.

**Test.** `explanations::a_short_wait_for_a_key_is_not_blamed_for_a_long_one_for_a_shard`.
