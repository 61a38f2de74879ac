# A stalled flush is hurried too

**What changed.** `checkpoints::a_checkpoint_is_urgent_only_while_checkpoints_have_fallen_behind` stalls a follower's flush for over three checkpoints' worth of rows. It expected one urgent checkpoint, and now expects two.

**Why.** Such a flush is now [begun again as urgent](../slow-spells-of-the-host.md#flushes-stand-back-together). The one after it is urgent from its start, as before.

**As strict?** The workload is the same, and the counts are still exact: none before the stall, two after it, and no more later. Without either rule the count is one.

**Review,** from reading, by a model that did not write it. As strict. Without the older rule only the stalled flush is urgent, so the count is one and the test fails, as it did.
A flush is begun again at most once, so that rule cannot make up the two. The demands before the stall and after it are still exact.
