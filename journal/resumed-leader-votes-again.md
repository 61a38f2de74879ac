# A resumed shard's leader voted again, through another decision group

**How it showed.** A shard's leader votes for a sale in one decision group, and is resumed from a snapshot of its memory, with no clock to show it. Before any node that has heard from it since reaches it,
it votes for the same seat in another group, whose leader has heard nothing. Both sales commit.

**Cause.** [Receipts](brief-snapshot-forgets-a-vote.md) expose a process to whoever has heard from it since its snapshot. But after their votes the two sales had no node in common except that leader.
Some other node must hear from it after the first vote is made, and be asked before the second counts. So every fix adds a round trip.

**Fix.** A shard's *attesters* are its followers and the coordinators. No vote, refusal or answer to a read leaves the leader until a quorum of them has answered a round that was sent after it was made
(`crates/participant/src/attestation.rs`). A quorum is both followers and any coordinator, or one follower and a majority of the coordinators, or all the coordinators. Attesters keep nothing but the receipts that they had anyway, and answer without a disk.

- *Why it is safe.* If the leader has forgotten something that it said, then a quorum has heard from it since the snapshot. Whatever it says next needs a quorum too. The two share a node, whose answer exposes it.
- *Why it keeps the five seconds.* A majority of the shard and a majority of the coordinators have a quorum. A leader that gets too few answers for a second hands over. It also counts the catalog among the groups that it [must reach](partly-cut-off.md), so that the shard is seldom handed back into such a cut.

**Tests.** `resumed::a_shards_leader_that_nothing_shows_to_be_resumed_sells_no_seat_again_through_another_group` and `suspension::nor_does_it_refuse_a_seat_that_has_come_free` were expected failures, and now pass.
`resumed::a_shards_leader_that_is_resumed_finds_no_majority_that_has_heard_nothing` chooses the two sets. The planted bugs are `votes-leave-unattested` and `too-few-attest`.

**What remains.** The shared node forgets if it restarts. That, and a resumed coordinator, are [still open](unseen-snapshot.md).

**Cost.** It is the dearest of the fixes.

- A checkout makes four round trips in a row instead of three, and a read one more too. A branch that goes first and alone adds another. Keys are held for that much longer.
- A busy shard sends one round in 5 ms, so an answer also waits up to that long. A round goes to three nodes, and to the rest after 8 ms. While a follower is away it goes to a majority of the coordinators.
- At the peak on one machine, a prototype with a round of four nodes in 3 ms kept the rate, but took a fifth more CPU time than `714682b`, and about twice the median latency: see [the benchmarks](../docs/benchmarks.md#what-the-fixes-cost).
- A shard that lacks one replica, and reaches no majority of the coordinators, answers no reads and gives no votes, so its transactions are aborted as `unavailable`. Before, one decision leader was enough. `status` does not show this.
- Up to 16 MiB of answers and 131,072 messages wait in its memory. Beyond that reads are shed, and replies dropped.
- The peer protocol has two more messages, and is still 7.

**Tried, or considered, and dropped.**

| who would know of the vote | why not |
|---|---|
| Any one follower | One can confirm the first vote, and the other the second. |
| One follower for the whole term | Each pause or restart of that follower would cost the shard an election and a takeover. |
| The catalog, through the requests for timestamps | Those leave before the vote. If they waited for it, they would still bring a shard's votes out of order and with gaps, since a dozen leaders send them. Counts cannot tell that from a fork, because a resumed leader counts up again. Hashes can, but only with the whole chain. |
| A majority of the catalog's members alone, with a takeover once most of them have restarted | It was built, and stopped the second sale. But a store that reached one coordinator of three served nothing, nor did any shard after a power cut from which one decision group stayed away. Scripts that demand both failed. |
| A majority of the followers and the catalog's members together | It was built, and timed. But with one follower down, a store that reached most coordinators and not most of the catalog served nothing. |

Random seeds also found leaders that kept their shards with too few attesters in reach, hence the handover.

**Who tried to break it.** An independent check read the version with the catalog's members, and resumed leaders among random cuts in groups of three and five. No seat was sold twice in 224 runs, against 300 of 300 without the fix.
It found that version's stall, in 56 of 800 random cuts.
