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

**Tests.** `so_is_one_that_was_copied_as_soon_as_it_was_written_and_is_moved_into_place` and `a_witness_outlasts_an_upgrade_and_a_rollback`. The script still starts the old disk, which is now suspect, as in its control.

## A rollback in place

**Found** by reading. A file system that is rolled back while it stays mounted keeps the device, inode, birth, mount and times. So does a new mount under a kernel before 6.8, which may reuse the old one's number.

**Fix** (`crates/server/src/disk/echo.rs`). A witness that is not in memory gets a rising stamp with each write. The stamp is then repeated in `/dev/shm`, in a file named after the witness's path. A witness that is behind its echo, or has a stamp and no echo, is a copy.

| option | verdict |
|---|---|
| Believe no witness outside memory | Argued, again. A restart that is safe today would need an operator while another member is away. |
| Move such witnesses to `/dev/shm` | Argued. To empty the runtime directory would no longer count as a reboot, which the steps for going back rely on. |
| An echo that must equal the witness | Argued. A kill between the two writes would count as a reboot. With a stamp the witness may be ahead. |
| Name the echo after the file's inode | Argued. A node replaces a witness that was removed, and a rollback would bring back the old file, which agrees with its own old echo. |

An earlier build writes no stamp. Its witness is believed if no echo exists, or if its time is later than the echo, so neither an upgrade nor a second one counts as a reboot.

**Cost.** Nothing for a runtime directory in memory, as with the default, the unit and the chart. Otherwise one more write to memory after each sync, and a page for each replica. Starts remove the echoes of witnesses that are gone.
Without a writable `/dev/shm` in memory, such a node warns, and each restart counts as a reboot.
At first a full one gave no warning, and a quota there would have been an error of the witness. So the echo now takes its room when it is opened.

**Where it ends.** A witness of an earlier build has no echo until this build has written it once. And a node that takes turns between two `/dev/shm`, with one mount of its runtime directory, can find a stale echo in either.

**Tests.** `a_witness_on_a_disk_that_is_rolled_back_in_place_counts_as_a_copy` and the two after it. They put the old bytes back within the slack. [A review](../runs/breaking-the-fixes-for-disks.md) did the same to real processes. No file system was rolled back while it stayed mounted.
