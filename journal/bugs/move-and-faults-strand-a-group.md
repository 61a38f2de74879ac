# A newcomer waited for an entry that nobody had

**Found by** the simulator's story `upheaval`, whose check was then [loosened](../corrected-checks/a-majority-waits-for-a-lost-entry.md).

**How it showed.** A newcomer took as its floor an entry that only the leader had, whose disk was then wiped. With the harmed disks it made a majority that waited for that entry, though the former holder was up with a good disk.

**Cause.** The move had added a replica that knew nothing to the minority of bad disks. We had called that wait forced.

**Fix.** A newcomer takes only a floor that a majority has. Failing that it inherits its predecessor's files, and a replica that has only rebooted may lower its floor. [The design](../bequests.md) has the costs.

**Test.** `moves::a_newcomer_waits_for_no_entry_that_only_a_lost_disk_had`, and the restored check.
