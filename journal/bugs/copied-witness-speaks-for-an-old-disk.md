# A witness that was copied and moved back spoke for an old disk

**Found by** an independent check of suspected losses, on 372662da.

**How it showed.** A running coordinator's data and runtime directory were copied with `cp -a`, and later put back with `mv`. It started as sound. With the member that had been down it called a paid order aborted, and the seat was sold again.

**Cause.** A copy was told only by a change time over 0.5 s after the time in the record. A busy node's witness is always fresher than that, and renaming a directory changes no file's times.

**Fix** (`crates/server/src/disk/witness.rs`). The record ends with its own file's device, inode and time of birth. On a disk it also names the mount, since a snapshot of the volume keeps the other three.
Any difference makes it a copy, which can speak against a disk but not for one. An earlier build ignores the addition. Its own records lack it, and are copies if the file was born after they were written, or if its two times differ.

An independent check broke the first version of that twice. A backup that `cp -a` had refreshed in place was born early enough (`witness-of-the-release-passes-for-an-original.py`).
And after a rollback the remains of the addition passed for another file's, so the next upgrade counted as a reboot (`second-upgrade-counts-as-a-reboot.py`). It now has the record's checksum.

**Not chosen.** Believing no witness outside memory. Every restart of such a node would count as a reboot, which stops a group of three while another member is away.

**Cost.** None per sync. A node whose runtime directory is on a disk, and is mounted anew for each start, now rejoins each time as after a reboot.

**Where it ends.** A file system that is rolled back while it stays mounted, or a kernel before 6.8 that gives the new mount the old one's number. Both need a runtime directory outside memory, against the manual.
And an earlier build's witness that a plain `cp` wrote over an older copy within 0.5 s, until the machine's next reboot.

**Tests.** `so_is_one_that_was_copied_as_soon_as_it_was_written_and_is_moved_into_place` and `a_witness_outlasts_an_upgrade_and_a_rollback`. The script still starts the old disk, which is now suspect, as in its control.
