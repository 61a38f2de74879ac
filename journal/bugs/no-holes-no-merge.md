# A nearly full group stayed full on a file system that cannot punch holes

**How it showed.** If another program left a majority of a group's disks with less than about 80 MB free, the group refused writes until somebody added space, however much of its data had been deleted or had expired.
It did not happen on Linux with ext4, XFS, Btrfs or tmpfs. On other operating systems, Ledgerline punches no holes.

**Cause.** A merge that is short of room [frees its inputs as it goes](no-room-to-merge.md), by punching holes in them. Where that fails, a run's room comes back only once the merge has passed all of it. The table did not know,
so it began wide merges that took the last room and could never end.

**Fix.** A start finds out whether the file system can punch holes. If it cannot:

- Nothing is trimmed, and a merge begins only with room for a whole run of each input.
- A merge that loses that room is left as it is, which is a complete table. Narrower merges take its place.
- The ballast for merges is twice the room that any two layers need. With so much, the whole table can be merged by degrees. It is also given up for a copy that does not fit.

**Tests.** `cramped::so_it_does_if_it_cannot_punch_holes_in_those_runs` in the simulator, and the table's `without_holes_a_merge_that_has_lost_its_room_gives_way_to_narrower_ones`. Both fail without the fix.

Real nodes, whose every `fallocate` was made to fail, stored 700 orders and deleted 500, and another program then filled their disks. Before, they still refused every write 30 s later. Now their tables
shrank from 520 to 151 MB within 12 s, and they took 300 more orders.

**Cost.** On such file systems only, 100 to 160 MB of ballast for each replica, and about 1.3 GB for a table of over 128 GB. No format changed.

**Limits.** The ballast takes at most a quarter of the room beyond the reserve. So a table whose runs were written while the disk was roomy is protected, and one that was copied to a disk with little to spare may not be.
That follower then has its table replaced by a compacted copy, as before.

**Not done.** Splitting a run into several files by truncating it from the end would need no ballast. But it would rewrite the only local copy of the data in place, and change the format.

**Who tried to break it.** An independent check ran real nodes that were refused every `fallocate`, deleted 70% of the rows, and had another program take every free byte for good. Three runs of three wrote nothing before the fix,
and five of five went on with it. It found that ballast grew by being written again, which left little of it meanwhile. It now grows in place (`ballast_grows_without_giving_up_its_room`).
