# A program that takes every byte that is freed

**How it showed.** By reading, as a limit of [no-room-to-merge](no-room-to-merge.md). No replica can log anything while another program takes all the room, however it is freed. What it owes is
to stay up, to let its group go on without it, and to recover by itself. Nothing tested that.

**Cause.** Writes and new files waited for room, but four other calls did not, and their error ended the node: making a directory, renaming a file, removing one (which needs room where the file system copies on write),
and writing the witness. So a replica that was wiped or damaged on a full disk could fail to start.

The simulator hid this. Its disk failed a write to the log where a server's waits, so the simulated node exited and started again. That could pass for a recovery. By reading, each such life also added a file to
the log, which is why a run that was stuck went on for many minutes instead of failing.

**Fix.** Those calls now wait too. In the simulator, a job that finds no room on a disk with a capacity ends only once there is room, and a node that stops for lack of it fails the run at once.

**Tests.** `directories::a_start_waits_for_the_room_to_make_a_directory_a_name_or_a_witness` has each of those calls fail once on a real node, apart from the removal.
`cramped::replicas_outlast_a_program_that_takes_every_byte_that_they_free` has such a program on one disk or on all, while a replica is restarted, damaged or wiped.

On real processes, such a program took every byte of a tmpfs, and sometimes every inode, in 20 rounds of 12 s on stores and coordinators, with kills, wipes and damage. Even before the fix no node ended, all were healthy
within 1.2 s of its end, and every order was right: a tmpfs needs no room for a name.

**Cost.** None.

**Limits.** If a majority of a group's disks are full, it takes no writes meanwhile. A sync that fails for lack of room still ends the node, since it must not be retried.

**Who tried to break it.** An independent check read the waits, and found none on a running node's main thread. On ext4 that another program kept filling, with 180 kills and 4 wipes, every row was right and all ended healthy.
