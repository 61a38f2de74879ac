# A catalog on old disks changes a snapshot that has been read

**Open.** It was first filed under [unnoticed-old-majority](unnoticed-old-majority.md).

**How it shows.** The catalog is put back on old disks. A later commit then appears in a snapshot that had been read without it. By [the design](../a-whole-group-on-old-disks.md), reads can also miss commits after a vouch, or if one member never rebooted, and revoked tokens can come back. Those have no test here.

**Cause.** A read is not logged, so once every node that saw its timestamp has restarted, a restored catalog can issue lower ones.

**Towards a fix.** Nothing has been built. [Recovery](../../docs/recovery.md#a-whole-group-on-old-disks) has the steps to take by hand.

**Expected to fail:** `forgotten::a_snapshot_outlasts_a_restored_catalog_though_nobody_remembers_it`.
