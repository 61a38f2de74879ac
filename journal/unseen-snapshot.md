# A snapshot that nobody present saw go further

Open. One machine that is resumed from a snapshot, or restarted on one that includes its runtime directory, can still lose commits if the nodes that it then talks to have heard nothing from it since the snapshot.

**No fix is possible for a log.** C is down. B's snapshot is taken. A and B commit a sale, and no other node hears from B. A dies, B goes back to the snapshot, and C returns. Every running node now holds exactly what
it would if A had died at the moment of the snapshot, and B had been suspended, with no disk harmed and no machine rebooted. Then B and C must serve. So they serve here too, without the sale.
Only the hypervisor can tell the two apart. A node that is merely slow to speak is the same as one that is dead.

**Nor for a seat.** It takes no crash, only one resumption and lost messages. Whatever a fix adds before the commit point has happened when B's snapshot is taken, just before the commit record reaches it. B syncs the record, and A tells the buyer.
The copy for C and the outcome for the shard are lost, A is cut off, and B is resumed. Every node but A is now in the state that it would have if B's copy had been lost too. Then the sale must be aborted and its seat freed within five seconds, so here the seat
is sold again. This holds for any protocol in which a commit is saved once a majority of coordinators has it. Both histories are tests.

**What narrows it.**

- A resumed process is [exposed by any node](brief-snapshot-forgets-a-vote.md) of the cluster that has heard from it since the snapshot, and has not restarted. Such a node can still reach it through a third, by a detour
  or a follower that passes messages on. And only its last 4,096 writes to each peer are remembered.
- If its wall clock shows the time that it has lost, it gives up all that it promised as leader, and waits 250 ms for those nodes.
- [Marks](old-disks.md) in its own group's logs expose it after restarts too, its own included. They trail by 150 ms or so.
- A witness that is copied back as a file is recognised, and then the group waits for A.

If A returns, B and C [stop](unnoticed-old-majority.md), so that its disk is not overwritten.

**Promises from memory** have the same gap, but only if the wall clock goes back too. A shard's leader [now waits for others to hear from it](resumed-leader-votes-again.md) before a vote or an answer leaves, and any two such sets of nodes share one.
It can still sell a seat twice if that node has restarted in between, or has gone back itself.

To close that, the evidence would have to be on a disk. The first sale's decision group and one of the shard's followers may be away, and the catalog's processes may all have restarted. None of that harms a disk, so the shard should serve.
Only the catalog's disks are then common to both sales. So it takes a second forced write in every commit, through one group, which is not built. Or else the shard must stop in that harmless case, which was tried. Neither would help with a resumed coordinator, above.

A suspended leader that was replaced had a like gap, [which is closed](replaced-machine-returns.md#a-leader-that-was-stopped-in-mid-write).

**A resumed majority** [stops](resumed-majority-overwrites-a-replica.md) when a replica with the lost commits returns, in all but the three cases on that page.

Boot from a snapshot's disk, or better from an empty one. Never resume its memory.

Expected to fail: `resumed::a_snapshot_that_nobody_present_saw_go_further_helps_nobody_to_forget_a_sale`, `resumed::but_not_if_it_reached_one_that_was_then_resumed_from_a_snapshot`,
and `resumed::nor_does_it_if_one_that_had_heard_has_restarted`.
