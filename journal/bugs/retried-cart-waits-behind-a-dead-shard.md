# A retried cart waits behind a dead shard's

**This is open.** No fix has been tried yet.

**Found by** an independent check of [the fix for a dead shard](dead-shard-holds-up-other-carts.md). 372662da has it too.

**How it shows.** One shard is down, and 20,000 due timers need it. Another pauses for 5 s as a cart falls due. That cart does not need the dead shard, yet lapses about 35 s after the pause.

**Cause.** An offer that has timed out once joins the single queue of `Kind::Repeated` in `crates/participant/src/leader/offers.rs`, which passes 512 timers a second while they need the dead shard.
A queue for each set of shards would end it.

**Expected to fail:** [`retried-cart-waits-behind-a-dead-shard.py`](../../testing/defects/retried-cart-waits-behind-a-dead-shard.py).
