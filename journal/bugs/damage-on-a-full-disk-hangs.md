# Damage on a full disk hung the start

**How it showed.** A start that found damage set the files aside, and then waited for the room to write a new identity. Only a replica that had started could have freed any.

**Fix.** Each replica keeps a file of 256 KiB called `ballast`. A start that begins afresh removes it and the archive, and does not fill its first file of the log with zeros if room is short.
That is enough to rejoin, and to [make room for a copy](repair-deletes-last-good-copy.md). The ballast is laid again once the disk has room.

**Test.** `damage_is_repaired_on_a_disk_that_is_quite_full` in `testing/sim/tests/scripted/cramped.rs` fails on the old code.

**Cost.** 256 KiB for each replica. A start still waits if another program takes that room at once, or if a second damage comes before the disk has had room again.

**Who tried to break it.** An independent check damaged replicas on disks that it had filled, among other faults, and reported no start that hung.
