# A nearly full group stays full on a file system that cannot punch holes

**This is open.** It stops writes, and has lost no data.

**How it shows.** If a majority of a group's disks have less than about 80 MB free, the group refuses writes until somebody adds space, however much of its data has been deleted or has expired.
It does not happen on Linux with ext4, XFS, Btrfs or tmpfs. On other operating systems, Ledgerline punches no holes.

**Cause.** A merge that is short of room frees its inputs as it goes, by punching holes in them. Where that fails, a run's room comes back only once the merge has passed all of it. So it needs room for a whole run of each input.

**Tried.** This is what remains of [no-room-to-merge](no-room-to-merge.md). Giving merges more of the reserve, the log's spare files and a file of ballast helps, but is not enough. Nothing else has been tried for such file systems.

**Expected to fail:** `cramped::so_it_does_if_it_cannot_punch_holes_in_those_runs`, in the simulator. The test before it has the same history with holes, and passes.
