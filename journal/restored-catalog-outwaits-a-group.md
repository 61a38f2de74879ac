# A restored catalog does not wait for a silent decision group

Open. No fix has been tried. It needs a whole catalog that is restored from a backup, and more than one decision group. An independent check found it by reading, and it has been seen only in the simulator.

**How it shows.** The second decision group acknowledges a sale, and the coordinators lose power at once. The catalog is restored from a backup that is three elections old. The first decision group comes back,
and the second cannot elect a leader. Timestamps are then issued below the sale's, and a read finds the seat free. With the catalog's own disks, or with the second group serving, no read misses the sale.

**Cause.** A catalog whose machines have all rebooted [waits for the decision groups](restored-group-answers-too-soon.md) to name their newest commits. But a second after the first has, it goes on without
the rest (`PATIENCE` in `crates/coordinator/src/confirmation.rs`). One group's newest commit is no bound on another's. Coordinators also remind the catalog of the newest commit that their replicas have *applied*,
which narrows the gap to the last commits before the power failed. A replica without a leader does not apply the end of its log.

**The fix left to try.** Wait for every decision group, until an operator says otherwise. After a power cut, one group that is down would then stop the others.
Or ask the shards, which know the newest timestamp that they have logged, and have a silent group's replicas name the newest in their logs, applied or not.

Until then, after restoring the catalog, keep clients away until `status` shows every decision group serving.

Expected to fail: `losses::a_restored_catalog_serves_no_stale_read_while_a_decision_group_is_silent`.
