# Old rows filled a follower's disk for good

**How it showed.** A follower's disk was 65% full, and its documents were only overwritten. On a busy core its merges fell behind, and it logged until the disk was quite full.
No merge could then begin, and the log never gave a file back.

**Cause.** This was the third time that a disk had stayed full, because nothing said who may use which space. Only a group's *leader* heeded the reserve. And a merge needs room
before it frees any, which on a small disk is more than the reserve.

**Fix.** The table at the top of `crates/replica/src/space/mod.rs` now says where each kind of writing stops, and what frees its room.

- A follower that is short takes no entries unless its group needs it, and then only what finishes work that has begun. A leader that is short hands over, or refuses.
- A replica that is about to use up the room that its merges need compacts first, and entries wait for that. With little room, compactions and checkpoints write small runs, so the next merge needs less.
- Entries are taken, applied and flushed only if they fit beside all that the replica has yet to write.
- A merge goes on after a restart. To begin again would need room that its own output had taken.
- The log removes its spare files when room is wanted. A hollow replica drops what a majority has applied, and a log that is mostly padding is written again.
- A follower that cannot merge all the same has its table replaced by a copy. If the source's table is too large for it, the source compacts.

**Tests.** `testing/sim/tests/scripted/cramped.rs`. There the simulator asserts that no replica's own writes ever use up its disk. One test draws overwrites, deletions, kills, wipes and stalls
from a seed. All that existed then failed on the old code. `testing/soak.py` does the like with real processes.
Its one run of 15 minutes, on disks of 1,500 MB, had 63 faults and 24,469 commits, broke no promise, and took at most 447 MB in a node. It preceded the fixes described next.

**Cost.** On a disk under about 3 GB that is nearly full, writes can wait for a compaction. A group no longer counts on a follower that is short. Checkpoints and messages have new fields.

**What failed on the way.**

- Stopping at the reserve is not enough, since the reserve is too small to merge in.
- The first rules failed in 23 of 60 seeds. A leader with only hollow followers wrote on. A group that refused new work let a lagging follower take its whole backlog. A copy ran
  for 100 ms on an old reading of the free space. A follower that ignored every append was never told to skip.
- A copy went on with its *source's* merge, which had been chosen for a larger disk. That broke an older script in a third of its runs.

**Who tried to break it.** An independent check ran overwrites and faults on real disks of 220 to 250 MB, and three runs of three failed within a minute. A follower that was behind took a
burst larger than its reserve on one reading of the free space, and its flush then took the last byte. Leaders also handed over several times a second, for waits of a moment.
Both were mended, and have tests, but a replica's own writes [could still take the last byte](own-writes-fill-small-disks.md).
Runs became smaller still, and a group that refuses writes now gives up its spare log too. Four of five shorter runs then passed, on 220 to 400 MB.
In the fifth a replica took over 30 s to recover. In one run before that last change, a leader still filled its disk while neither of the others was up to date with a table.

**What was left,** and [has been](own-writes-fill-small-disks.md) [fixed since](no-room-to-merge.md): a majority with no room to merge. Of 160 seeds of the simulator's test, two failed, both while two replicas were without a table and so no log could be cut.
Its reserve is only 50 pages, which a log can use up with nothing but its own records.

An independent check repeated its runs on disks of 220 to 250 MB after these fixes, and two of three still ended with a shard that took no writes. In one of those, after a single
absence of 8 s, a read failed too. Of sixteen shorter runs with only kills and absences, three ended with writes refused and two with a replica that never finished its copy. The
replicas' own writes [had filled the disks](own-writes-fill-small-disks.md). Adding space cured those five within three seconds, and no acknowledged write was lost in any run that
could be audited.
