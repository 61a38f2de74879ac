# A power cut that killed a machine stalled a split or a merge

**Fixed.** The old shard sells, and nothing is lost. **Found** by an independent check of [the fix for dead machines](twelve-wait-for-a-dead-machine.md), which does not reach this case.

**How it shows.** The power goes after the new shards have elected leaders, and before the handover. One of their nodes stays dead, or returns empty. The split makes no progress, and `status` asks for a vouch.
Once, a cut just after the handover killed a node of the old shard, and the split never ended either.

**Cause.** The heir needs a founder, but coordinators drop every fence of an heir whose feed has yet to begin. The planner moves a member only of an heir that has never voted, and only a leader reports that it is stranded.

**Fix.** The catalog [begins again with new heirs](../a-smaller-failure-is-never-worse.md#splits-and-merges), and notes at the handover that the parents have no loss on record. Without enough spares that answer, the change still waits for the machine or a new host.

**A race was left.** The heirs' seals outlast the cut. If they reported before the catalog's new leader had given that try up, it handed over though the parent had two rebooted replicas and a dead one.
No lack of losses could be noted then, and a parent is never refounded afterwards, so the split never ended. An unrelated change of timing showed it. The catalog now hands over only while its census shows that each parent could elect a leader.
Otherwise the try runs out, which is an abort before the decision.

**Tests.** `cut_splits`, the planted bugs `stuck-heir-is-kept`, `leaderless-parent-is-handed-over` and `parents-loss-is-passed-over`, and [`power-cut-stalls-a-split.py`](../../testing/defects/power-cut-stalls-a-split.py).
