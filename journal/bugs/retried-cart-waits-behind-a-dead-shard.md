# A retried cart waited behind a dead shard's

**Found by** an independent check of [the fix for a dead shard](dead-shard-holds-up-other-carts.md). 372662da has it too.

**How it showed.** One shard was down, and 20,000 due timers needed it. Another paused for 5 s as a cart fell due. That cart did not need the dead shard, yet lapsed about 35 s after the pause.

**Cause.** An offer that had timed out once joined a single queue, which passed 512 timers a second while they needed the dead shard.

**Fix** (`leader/lines.rs`). There is a line for each set of shards, and they take turns. An offer that succeeds passes its place in the window to its own line. The set now includes the timer's registrar, which the earlier fix had left out.

**Cost.** A line waits 2 s for every 1,024 others that are stuck.

**Tests.** `timers::nor_do_they_delay_its_second_try_by_more`, and [`retried-cart-waits-behind-a-dead-shard.py`](../../testing/defects/retried-cart-waits-behind-a-dead-shard.py).
