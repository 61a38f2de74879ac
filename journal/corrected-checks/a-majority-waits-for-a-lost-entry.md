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

It has had no review yet.
