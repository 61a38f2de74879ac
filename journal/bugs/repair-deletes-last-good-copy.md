# A repair deleted the last good copy

**What you would see.** A replica without room for two tables deletes its old one for a copy, unless it can be moved to another node with room within ten seconds. If the others then lose their disks before that ends, the old one would have been the last.

**What to do.** Keep spares, or keep disks under half full. Keep backups.

**How it showed.** A shard's disks were 70% full. One replica had been away, with an intact table. Each of the other two had a flipped bit, and one had noticed.
The first two both deleted their files to make room for a copy from the third. The copy then found the third's flipped bit, and what it hit was gone for good.

**Cause.** One offer was taken as proof that a better table existed. It proved only that its sender believed so.

**Fix** (`crates/replica/src/catch_up/replacing.rs`). A replica deletes for a copy only when all of these hold.

- A majority of the group, without it, has just said that it keeps a table. For an intact table to go, those must be whole. For files that were set aside, an old
  table counts too. So of two that need room, the one with the damaged files goes first, and they cannot wait for each other.
- The group has served since its machines booted. Otherwise the others might all be backups.
- After that, the source has read all that it offers from the device.
- The copy will then fit. Otherwise the source is asked to compact, and nothing is deleted.

**Every other path that removes or overwrites a file** was gone through again.

| what goes | why that is safe |
|---|---|
| The old table, when a copy is installed | Each new run has been read back from the device. After an accepted loss it is [set aside instead](vouch-stops-later-copies.md). That is new. |
| What was set aside, after a repair | The replica is whole, its witness agrees, and its group has served. |
| Runs that the log does not name, at a start | Only if the witness vouches for the log, and no accepted loss is pending. |
| A merge's inputs | Its output and the checkpoint that names it are synced. |
| Frames and files of the log | A synced checkpoint needs none of them. A hollow replica drops only entries that a majority has applied. |
| Parts of an abandoned copy, the archive, the ballast | No start could use them. |

**Tests.** `testing/sim/tests/scripted/replacing.rs`. Four of them lost nearly all of a table on the old code. Four mistakes are planted.

**Cost.** A repair without room for two tables reads the source's table once more. A replica of three that needs such a copy now waits while its other peer is down.
It counts for a majority meanwhile, until [the log is full](../../docs/guarantees.md#known-shortfalls). There are four new messages.

**Who tried to break it.** An independent check read it and found two faults, both now fixed and tested. The source's check began again with each new offer, so under load
it might never end. And two old disks in a halted group counted as keepers. Three smaller findings are fixed and tested too. The source checked the files that it had open, so one that had been deleted
or swapped under it passed: it now reads each by its name. `vouch --name` for a disk that looked only rebooted did not make the others keep what they had set aside. And a replica that returned after an accepted loss kept its table, but not its log. If it had applied entries that
the new history lacks, it now sets all its files aside. Other entries that it drops go to a file that is kept with those, as a list of term, index and data. No command imports it.
The test is `forks::a_replica_that_returns_after_an_accepted_loss_keeps_its_log`.

**What is left,** unless [the replica can be moved](#moving-it-instead). If the source and every other keeper lose their disks during the copy, the deleted table would have been the last. Only room for two tables prevents that: a disk that holds less than both must pass through a state in which it has neither whole.
To replace it a range of keys at a time would keep some version of every key, but of no one instant, and nothing could serve from that. Never to delete would leave the group on two tables until somebody adds a disk.

**A failed attempt.** With `replaceable_bytes` always `None`, the test below passed, and six others in `replacing` and `room` failed: the replica never got a table again.
That is the worse loss. The same two disks, lost at any later time, then take every commit since the replica left, where after a repair they take none.

**No rule can do both.** Take a disk that holds either table but not both, and two tables that share no row and do not compress. A replica that ever repairs must at some moment drop a part of the old one before it has all of the new.
It cannot know then that the other disks will fail a moment later. So it either never repairs, or loses both tables in some run. That run takes two lost disks of three, which also lose the latest commits of a replica that deleted nothing.

`deletions::an_old_table_outlasts_the_loss_of_both_other_disks_during_its_repair` is expected to fail.

An independent check ran its script once more, unchanged, after the fix, and it passed.

## Moving it instead

An independent review found that the argument stands for one disk, but assumes that the copy must go to that disk.

**Fix,** from cluster version 18. A replica that is about to delete its table, or what it has set aside, first waits for up to ten seconds if the layout has another node for it. With each answer to the census it says that it is *cramped*, and how much room it needs.
The catalog then asks the spares and coordinators for their room (`crates/coordinator/src/catalog/rooms.rs`), and the planner moves the member to one that has enough. That is an ordinary move, so the old files stay until the successor is whole.

| option | verdict |
|---|---|
| Move to any spare | It is the planted bug `cramped-replica-goes-anywhere`. A spare that is too small never gets a table, where a repair in place would have ended by itself. |
| Wait for as long as a spare exists | Argued. With the catalog out of reach, or the spare dead, the group would stay on two tables. |
| Every node reports its room in every round | Argued. It doubles the census's messages for a rare case. |
| Demand room for two tables on the spare | Argued. A spare with the same disk as the cramped replica would never do. |

**Cost.** Where the layout has a node that cannot take it, the repair begins ten seconds later. The move has the risk of any other: a power cut of the whole group [in its first moments](power-cut-in-a-move-stops-sales.md) needs a vouch.

**It still deletes** if no node has room, if another member of its group is not sound, or if every fitting host is already making a copy, and that lasts until its source has checked the offer. The expected failure has no spare.

**Tests.** `testing/sim/tests/scripted/moved_for_room.rs`, and the planted bug `cramped-replica-stays`. They move a shard's replica. A coordinator's takes the same path, and has no test. [A review](../runs/breaking-the-fixes-for-disks.md) also moved one between real processes, and found two faults.

- **The spare's room could go** between its answer and its copy. The group then stayed on two tables, though another spare had room and a repair in place would have ended by itself. Now a newcomer whose copy has not fitted for two seconds says that it is cramped too, and is moved on.
  If no other node has room, it waits and logs an error, as after any move. To give the member back to its former holder was not tried. The test is `it_moves_on_from_a_spare_whose_room_has_gone_meanwhile`.
- **A lying store could say that it was cramped before `upgrade finish`.** The catalog then sent its question to nodes that may be unable to read it. It now ignores that word until version 18 is active.
