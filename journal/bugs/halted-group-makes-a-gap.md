# A halted group made a gap in the archive

**Found by** an independent check of recovery and backups, on e6b48afd.

**Seen.** A decision group booted on old disks and halted. Its newer disks were put back, with no vouch. The archive had a gap, and lacked 20 sales of another group.

**Cause.** The halted replicas had a shorter log and a later term, so they told the archiver that its place was of another history. It began a new chain. An archiver that is behind would instead copy the halted leader's entries, which the newer disks then contradict.

**Fix.** A decision replica that has not heard of a serving leader since it started, or has heard of a halt, lends its log only up to the entry that last moved its mark. A reader beyond that is told to wait. A halted leader [moves no mark](halted-group-spoils-the-archive.md), so every commit can still be copied, and nothing of that leader's.

**Cost.** After a real loss, the new chain begins only with the vouch.

**Test.** `archived_outages::a_group_that_halts_and_gets_its_newer_disks_back_leaves_no_gap`. The script is [halted-group-makes-a-gap.py](../../testing/defects/halted-group-makes-a-gap.py).
