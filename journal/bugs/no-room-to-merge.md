# A majority with no room to merge stayed full

**How it showed.** If a majority of a group's disks had less than about 80 MB free, the group refused writes until somebody added space, however much of its data was deleted or expired.
Another program could bring that about at any size. On small disks [the group got there by itself](own-writes-fill-small-disks.md).

**Cause.** A merge removed a run only once it had passed all of it, so it needed room for a whole run of each input. It also left a quarter of the reserve alone, though that might be all
there was. And a job that found the disk full waited with its half-written file, so the log stalled too.

**Fix.**

- A merge that is short of room *trims* its inputs: after each step it punches a hole over the blocks that it has passed. It then needs little more than one step, and steps shrink with the room.
  A run's hash is now a sum over its pages, so a trimmed run is checked and copied like any other. The hole is made only once a synced checkpoint names the trimmed run, and nobody holds the old one.
- A replica that has been short for three seconds gives its merges half of whatever is left.
- A flush, a merge, a copy or an archive that finds the disk full gives up. The replica counts as full for half a second, and tries again.
- A compaction that waits for a checkpoint which does not fit goes ahead with what the last one allows.
- A second file of ballast, a 256th of the table and between 256 KiB and 16 MiB, is removed when merges cannot go on without it. If the log then still has no room, the first goes too.

**Tests.** In `testing/sim/tests/scripted/cramped.rs`: `a_group_frees_its_expired_rows_however_little_room_it_has`, `so_it_does_if_its_runs_are_larger_than_all_the_room_that_it_can_find` and
`a_flush_or_a_merge_that_finds_the_disk_full_gives_up_and_is_tried_again`. In the table's own tests, `a_merge_needs_less_room_than_any_of_its_runs_has`.

**Cost.** The ballast. Runs and checkpoints have a new format, within the unreleased directory format 10. A step that trims reads what it trims once more.

**Limits.** A file system that cannot punch holes [needs more ballast](no-holes-no-merge.md). A replica [waits out](greedy-neighbour.md) a program that takes every byte as soon as it is freed. Rows that have expired only since the last checkpoint
cannot be dropped before the next, which needs room for the rows in memory: up to 16 MiB, which the log's spare files and the ballast usually cover.

**Tried before.** Letting merges take more of the reserve, and giving up the log's spare files. Both are kept, and were not enough.

**Who tried to break it.** An independent check brought the old fault about on disks of 800 MB, by restarting replicas in turn under overwrites. With the fix, its script ends with writes going on.
A second read the trimming, and filled disks of 240 to 300 MB to the last byte again and again under overwrites and deletions, with 257 kills of replicas that had trimmed runs, and 12 wipes. No row was lost, and all ended healthy.
It found that a copy did not rest on a full disk, and that a failed sync of the directory could pass for a lack of room. Both are fixed, and have tests.

A third did the same on ext4 of 300 MB, with 395 kills of replicas that had holes and 7 wipes. No row was lost or came back, and all ended healthy.
