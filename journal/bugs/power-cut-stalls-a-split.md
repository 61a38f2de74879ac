# A power cut that kills a machine stalls a split or a merge

**What you would see.** A split or merge stands still if a power cut kills a node of one of its shards, or that node's disk. Sales go on.

**What to do.** [Vouch](../../docs/recovery.md#after-a-power-cut) as `status` says.

**Open.** The old shard sells, and nothing is lost. **Found** by an independent check of [the fix for dead machines](twelve-wait-for-a-dead-machine.md), which does not reach this case.

**How it shows.** The power goes after the new shards have elected leaders, and before the handover. One of their nodes stays dead, or returns empty. The split makes no progress, and `status` asks for a vouch.
Once, a cut just after the handover killed a node of the old shard, and the split never ended either.

**Cause.** The heir needs a founder, but coordinators drop every fence of an heir whose feed has yet to begin. The planner moves a member only of an heir that has never voted, and only a leader reports that it is stranded.

**Towards a fix.** The wait is not forced, since the parent has every row: the catalog could cancel a split whose heir stays without a leader. That has not been tried.

**Expected to fail:** [`power-cut-stalls-a-split.py`](../../testing/defects/power-cut-stalls-a-split.py).
