# A last frame was erased without a trace, and then vouched for

**Found by** reading the fix for [a damaged last frame](damaged-last-frame-passes-for-torn.md).

**Seen.** A disk acknowledged a commit, the power failed within 100 ms, and the disk then lost that last write entirely. The only other replica with the commit stayed away, and `vouch --rebooted --yes` lost it, although no flag warned of that.

**Cause.** An acknowledged frame could be the last write of its log, and the disk then held the same bytes as one whose write never began.

**A wrong argument.** This page said that no fix was possible, since any record of the write would be another write, which can be lost too. But to lose both is a second fault.

**Fix.** Nothing is promised until its frame is [sealed](../sealed-frames.md). [Two lost writes](two-lost-writes.md) can still cost a commit.

**Cost.** A second sync in each commit and each vote.

**Tests.** `disks::a_sale_survives_a_vouch_for_a_disk_that_has_lost_its_last_write_without_a_trace`, which [was corrected](../corrected-checks/one-erased-write.md), and the simulator's `sealing` scripts.
