# A stalled flush is hurried too

**What changed.** `checkpoints::a_checkpoint_is_urgent_only_while_checkpoints_have_fallen_behind` stalls a follower's flush for over three checkpoints' worth of rows. It expected one urgent checkpoint, and now expects two.

**Why.** Such a flush is now [begun again as urgent](../slow-spells-of-the-host.md#flushes-stand-back-together). The one after it is urgent from its start, as before.

**As strict?** The workload is the same, and the counts are still exact: none before the stall, two after it, and no more later. Without either rule the count is one.

This has had no review yet.
