# A drained node led again

**Found by** an independent check of healing and growth, on 372662da.

**How it showed.** Every node of a host was drained. After `shard split`, its spare led a new shard.

**Cause.** Only the replicas that were open at the time kept the order.

**Fix.** The node keeps it, and passes it to each replica that it opens. That costs nothing.

**Test.** `testing/sim/tests/scripted/draining.rs`, and `testing/defects/drained-node-leads-again.py`.
