# A majority waited for an entry that was lost

Seed 5094632471402 of `upheaval` failed on `aedfa938`: a decision group of five still had a newcomer 60 s after the faults.

| at | what happened |
|---|---|
| 6.4 s | The leader, node 2, has logged up to 181, and nobody else past 179. One member is given to a newcomer. |
| 6.6 s | Node 3 comes back on an old disk. |
| by 9.8 s | Node 3 and the newcomer have heard of entry 181 from node 2. |
| 9.8 s | Node 2's disk is wiped. It then hears of 181 too. |

So three of five wait for an entry that nobody has. They must: for all they know, it was on a majority.
[The guarantees](../../docs/guarantees.md#what-failures-cost) state that wait, and [recovery](../../docs/recovery.md#when-a-group-waits) has its row.

**Why the check was wrong.** `heal` and `upheaval` accept a wait when most of a group's disks are harmed or new. But `lacks_good_disks` also wanted a suspect replica, and these had ended their inquiries.

**The change.** It also accepts a group of coordinators whose members all answer, if more than a minority are harmed or new, and are catching up to an index beyond every member's log.
That leaves too few to elect anybody. A shard is not excused so, since it should be refounded. The outcomes are still checked.

**Is it as strict?** It accepts that one state more. It asks the nodes the same questions in the same order, so no other run changes. On the nodes of `aedfa938` the seed passes with it.

## An entry that only a newcomer's log has

In seed 158628435312 of `heal`, the leader of a group of three was wiped while a newcomer was still copying its table. The newcomer had logged up to 229, and the sound replica up to 213.
A newcomer without a table may not stand, so the group waits. The guarantees say that [a replica that is still copying has no data](../../docs/guarantees.md#how-data-can-be-lost), which makes two of three.

So the check now leaves out the log of a harmed or new replica that is catching up and hollow. On the nodes of `aedfa938` both seeds pass with that.

**The nodes could do better here.** The sound replica's table and the newcomer's log seem to have every entry between them. We have not tried to join them, which would change the rules of rejoining.

## Review

**An independent check** read both changes, and replayed nothing. The old check was wrong: it demanded service of a group with most of its disks bad or new, which the guarantees say may wait.

The new one is **looser by those two states**. The first wait is forced. The second is documented, but seems avoidable, so there the check excuses a shortfall of the nodes, which is not among the known issues.

- It believes the replicas about the index that they await. A bug that made one up would pass, if most of the disks were bad.
- Like the older excuse, it ends the run without the check of the whole history. Only outcomes that can still be had are compared, so not those of a decision group that waits.

## Undone

Both changes have been taken back, since [the nodes now avoid both waits](../bequests.md). The check is also stricter than it first was: a newcomer that has inherited its predecessor's files no longer counts as a bad disk.
