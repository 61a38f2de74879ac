# A snapshot that nobody present saw go further

Open, and no fix is possible. One machine that is resumed from a snapshot, or restarted on one that includes its runtime directory, can still lose commits if every member that saw it go further is away.

C is down. B's snapshot is taken. A and B commit a sale. A dies, B goes back to the snapshot, and C returns. B and C now hold exactly what they would if A had died at the moment of the snapshot,
with no disk harmed and no machine rebooted. Then they must serve. So they serve here too, without the sale. Only the hypervisor can tell the two apart.

[Marks](old-disks.md) narrow this to snapshots from after C left, or from its last 150 ms or so. A witness that is copied back as a file is recognised, and then the group waits for A.
If A returns, B and C [stop](unnoticed-old-majority.md), so that its disk is not overwritten.

Boot from a snapshot's disk, or better from an empty one. Never resume its memory.

Expected to fail: `gone_back::a_snapshot_that_nobody_present_saw_go_further_helps_nobody_to_forget_a_sale`.
