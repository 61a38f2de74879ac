# A group's own writes filled small disks

**How it showed.** An independent check overwrote orders on three disks of 250 MB, with only kills and absences. Of sixteen short runs, three ended with no byte free and writes refused, and two with a replica
that never finished its copy. Once its log had grown to 222 MB. The simulator's test of cramped disks failed likewise, in 3 of 320 seeds.

**Cause.** While only one replica has a table, no log can be cut. Four things then went wrong.

- Each step of a merge adds a record to the log, so a compaction could use more room than it freed.
- To be rid of those records the log was written again, but only in one frame, and only if that took under a quarter of the free space. So it was refused just when it was needed.
- A replica that waited for a copy went on logging, until the copy no longer fitted. Only that copy could have let the log be cut.
- Entries that finish what has begun were taken whatever the room, and a leader did not count the rows that it had yet to write.

Once the room was gone, there was [none to merge in](no-room-to-merge.md).

**Fix.** The table at the top of `crates/replica/src/space/mod.rs` says who may use which space. It has two new lines.

- The log is written again one file at a time, oldest entries first, so that needs little room however long it is. It begins once the waste is half of the free space, and merges wait for it. A damaged log is mended in the same way.
- A replica whose log would take the room for its copy counts as short. If the group depends on it, the group refuses new work until the copy is complete.
- No entry but a tiny one may take the last of the room, on a leader or a follower. A commit that cannot be logged yet stays in its decision group's feed. Coordinators go on for as long as their log's files can be reused, since an undecided transaction holds locks.
- On a small disk a follower takes a burst one file's worth at a time, since a file can be freed only whole.
- A leader refuses new work by what will be free once it has written what it owes.

**Tests.** In `testing/sim/tests/scripted/cramped.rs`: `entries_leave_room_for_a_copy_while_only_one_replica_has_a_table`, `merges_do_not_fill_the_disk_with_their_own_records`, and the seeds that failed.
The simulator asserts there that no replica's own write finds its disk full.
With the last fix, 501 fresh seeds of the cramped test passed. The script passed eleven times in eleven, four of them with the last fix. `testing/soak.py` passed 15 minutes on disks of 1,500 MB, with 62 faults and 26,581 commits.

**Cost.** On nearly full disks, writes are refused a little sooner. The log has two new kinds of record, within the unreleased directory format 10.

**What failed on the way.** Moving a third of the free space in each frame made oversized files, which could not be freed by degrees. Ending each such frame with a whole checkpoint record wasted as much as it saved.

**Who tried to break it.** An independent check read the moved log for replay from any suffix, cuts and torn frames, and ran 300 seeds of crashes and power cuts on full disks, which were clean. One of its 240 seeds of
the cramped test failed: a replica applied entries into the room that its log was being moved to. That is fixed, and the seed is kept. It also ran the scripted stories on 20 other seeds, and four of them failed on some: too little slack for a copy,
ballast laid in a copy's room, marks that filled a log whose checkpoints had stalled, and a test that did not wait. Those are fixed, and the four pass on 30 or 40 seeds each.
