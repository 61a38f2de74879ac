# A disk that was full for a moment cost the whole trail

**Found by** seed 2000137 of the simulator's `archive` story. [The check was excused at first](../corrected-checks/a-trail-that-no-disk-could-keep.md).

**Seen.** Two coordinators' disks were full for three seconds, and the third was put back. The feed's earlier changes were gone for good. Disks that were only 83% full left a gap in a stalled archive.

**Cause.** One reading with under 20% free had a replica remove every file of its trail, though sales go on until 95%.

**Fix.** The trail gives way only once under 10% has been free for ten seconds. It then gives up its oldest files, and only as many as it takes. It goes on growing while 7.5% is free.

**Cost.** A disk that fills at a stroke gets that room, which is at most 5%, ten seconds later. Sales may be refused meanwhile. A shard on the same disk breaks its pins that much sooner.

**What remains.** On disks that stay full, the last copy goes too: [archive-has-gaps](archive-has-gaps.md).

**Tests.** `open::archives::every_instant_since_an_archive_began_can_be_restored`, the one after it, and `a_disk_that_stays_crowded_takes_only_the_oldest_files`.
