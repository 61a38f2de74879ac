# A snapshot that nobody present saw go further

Open where the hypervisor says nothing, and [closed where it tells](../asking-the-hypervisor.md). One machine that is resumed from a snapshot, or restarted on one that includes its runtime directory, can still lose commits if the nodes that it then talks to have heard nothing from it since the snapshot.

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
- [Marks](../old-disks.md) in its own group's logs expose it after restarts too, its own included. They trail by 150 ms or so.
- A witness that is copied back as a file is recognised, and then the group waits for A.

If A returns, B and C [stop](unnoticed-old-majority.md), so that its disk is not overwritten.

**Promises from memory** have the same gap, but only if the wall clock goes back too, or less than about 6 ms have passed on it since the snapshot. A shard's leader votes for a sale in one decision group, and is resumed. Before any node that heard from it since the snapshot
reaches it, it votes for the same seat in another group, whose leader has heard nothing. Some other node must learn of the first vote before it counts, and be asked before the second does. So every fix adds a round trip to every commit.

| who could know | verdict |
|---|---|
| A follower, any one | No. One can confirm the first vote, and the other the second. |
| One follower for the whole term | Sound, but each pause or restart of that follower would cost the shard an election and a takeover. Not built. |
| The catalog, through the requests for timestamps | Those leave before the vote. If they waited for it, they would still bring a shard's votes out of order and with gaps, since a dozen leaders send them. Counts cannot tell that from a fork, because a resumed leader counts up again. Hashes can, but only with the whole chain. |
| A majority of the catalog's machines, asked by the shard's leader, with a takeover once most of them have restarted | **Built, and dropped.** It stopped the second sale. But a store that reached one coordinator of three served nothing, nor did any shard after a power cut from which one decision group stayed away. Scripts that demand both failed, and 6 random runs of 1,084 never recovered. |
| A quorum among those and the shard's followers, with no takeover | **Built, timed, and undone.** See below. |
| The catalog's log | The only way that survives restarts and stops no shard. The first sale's decision group and one follower may be away, and the catalog may have restarted, none of which harms a disk. Then only the catalog's disks are common to both sales. That is a second forced write in every commit, through one group. Not built. |

None of them would help with a resumed coordinator, above. That goes for the catalog's leader too: one follower can confirm its timestamps before the resumption and another after it, and a read then misses a sale.

**The fix that was undone.** A leader held its votes, refusals and answers to reads until a quorum had answered a round that was sent after them: both followers and any member of the catalog, or one follower and a majority of the catalog,
or the whole catalog. Any two of those share a node, whose receipt exposes the leader unless it has restarted. It worked. In the simulator an independent check resumed leaders among random cuts, with two earlier kinds of quorum,
and no seat was sold twice in 224 and 218 runs, against 300 of 300 without it.

It was undone because it stopped shards under faults that harm nothing. The scripts of three fixed bugs demand a sale from a leader that reaches neither follower, and only a bare majority of the catalog. `detours::reads_go_round_a_cut_for_as_long_as_it_lasts`
demands answers from one that reaches its followers and a single coordinator. Those two sets of nodes can be disjoint. So a leader could vote before the first, be resumed, and answer before the second:
**no quorum of nodes that answer the leader directly serves in both cases and is safe.** The quorum that was chosen served the second and not the first. It also stopped a shard that lacked one replica and was cut off from most of the catalog, in 56 of 800 random cuts.
With all the coordinators in place of the catalog, crashes alone stopped one, in 2 of about 2,300 random runs.

A prototype was timed at the peak on one machine, in turns with `714682b`, with eleven groups of five, 3 million accounts and phases 0.4 as long. Both bought 81,250 a second, with clean audits. Its figures include the other fixes.

| | `714682b` | the prototype |
|---|--:|--:|
| Median, ms | 41, 33, 24 | 85, 59, 46 |
| p99, bought | 260, 85, 54 | 252, 157, 115 |
| p99, refused | 340, 123, 83 | 377, 247, 182 |
| CPU time of a checkout, µs | 243, 237, 237 | 280, 286, 284 |

**Left to try.** In both cases the decision leader reaches a majority of the catalog. So it could carry the round there and back for the shard. That needs evidence which can be passed on, and a receipt holds only between the two ends of a connection.

A suspended leader that was replaced had a like gap, [which is closed](replaced-machine-returns.md#a-leader-that-was-stopped-in-mid-write).

**A resumed majority** [stops](resumed-majority-overwrites-a-replica.md) when a replica with the lost commits returns, in all but the two cases on that page.

Under a silent hypervisor, boot from a snapshot's disk, or better from an empty one. Never resume its memory.

Expected to fail: `resumed::a_snapshot_that_nobody_present_saw_go_further_helps_nobody_to_forget_a_sale`, `resumed::but_not_if_it_reached_one_that_was_then_resumed_from_a_snapshot`,
`resumed::a_catalog_leader_that_nothing_shows_to_be_resumed_repeats_no_timestamp` and `resumed::a_shards_leader_that_nothing_shows_to_be_resumed_sells_no_seat_again_through_another_group`.
[Letting a shard go on without a silent decision group](shard-waits-for-unrelated-group.md) added two more such histories, and was undone for that reason.
