# Fetch the timestamp beside the votes

**Undone.** A commit must ask the catalog after its last vote anyway, to be safe from [a resumed shard leader](bugs/unseen-snapshot.md). The rest of this page is from before that.

**Problem.** A commit asked the catalog for its timestamp [after its last vote](ordering.md). That round trip does no work, and
took 5 to 9 ms of each checkout on a real network.

**Decision.** A decision leader fetches spare timestamps while votes are under way, and a commit takes one from the newest
batch if three conditions hold (`crates/coordinator/src/decision/leader/stamping.rs`). Otherwise it waits for the next batch, which is usually
on its way already. Timestamps are still unique, still come from the catalog alone, and no format on disk changed.

1. The batch was asked for after the attempt began. That gives real-time order.
2. The timestamp is above the highest that each voting shard has seen, of any read or commit.
3. The batch was asked for after anybody *without* a timestamp had read a key that the commit changes. That is a transaction
   that was refused, or whoever read at the shard's earlier leaders. Shards number their arrivals, votes carry those numbers, and
   so a coordinator knows what came before its request without a clock.

Taking from the *newest* batch is what makes this work. That batch was issued about when the votes were cast, and a read needs a
further round trip to reach a shard. So it is nearly always high enough, even for a branch that queued for a key.

**Measured.** On 54 virtual machines the wait for a timestamp went from a median of 4.7 ms to none, and from a p99 of 14 to 6.
The whole commit went from 19.2 to 14.4 ms: see [the table](prepare-at-once.md).

**Options that were argued and not built.**

- *One early timestamp, raised to just above the shards' bounds,* as in TiKV's async commit. It never waits. But timestamps stop being unique, so
  they need a tie-breaker that survives failover, and the catalog must leave gaps for them. Marks for refusals must be cleared by a later message,
  which can be lost.
- *One early timestamp, checked against the bounds.* Simple, but it fails whenever the branch was delayed, which is exactly the p99.
- *Arrival numbers for everything,* in place of condition 2. By calculation, one checkout in eight would then wait, because somebody has just read its block's seat map.
- *Marks for whole partitions.* The same one in eight, because somebody has just been refused there.

**The model.** `testing/models/timestamps.rs` was written by somebody else from a description of the rules, while the code was being
written and before it was merged. It has three decision groups, counters, refusals and shard failover. Of 10 million random histories of each variant, so many
broke each check:

| variant | real time | commits | reads | refusals | replay |
|---|--:|--:|--:|--:|--:|
| timestamp after the votes | 0 | 0 | 0 | 0 | 0 |
| **all conditions** | 0 | 0 | 0 | 0 | 0 |
| without 1 | 40,786 | 0 | 80 | 781 | 0 |
| without 2 | 1 | 105,302 | 366,946 | 1,362 | 2,630 |
| without 3, for refusals | 2 | 0 | 0 | 1,438 | 0 |
| without 3, for earlier leaders | 1 | 0 | 35,147 | 81 | 0 |
| confirmed reads leave no mark | 0 | 0 | 0 | 41 | 0 |
| the bound is taken when evaluation starts, not at the vote | 0 | 50,305 | 197,171 | 736 | 1,445 |
| the key that caused a refusal leaves no mark | 2 | 0 | 0 | 308 | 0 |
| an old leader's arrival number counts for its successor | 1 | 0 | 9,387 | 139 | 0 |
| a new leader forgets the newest commit in its log | 0 | 1,419 | 0 | 0 | 10 |

It leaves out lost messages, ranges and branches of several operations, which the simulator has. Each condition is also a planted
bug (`testing/planted/stamp-*.toml`), with a story in `testing/sim/tests/scripted/timestamps.rs` that catches it.

**Wrong guesses.**

- An interactive transaction's confirmed reads first left their mark when the shard voted. An independent review showed that to be too early. Another store may
  refuse the transaction much later, because of a commit in between, and a writer who had queued behind the read then took a timestamp below that commit. No commit or read was wrong,
  and neither the model nor the history checker objects, but the read and the refusal's reason were never true *together*. The mark is now left at the abort, which is also cheaper.
  The model still has the earlier rule, so only the scripted story covers this.
- Our first story for those marks passed with the rule removed. It had registered two contents under one id, and the checker accepted the one without reads.

**What it costs.** Unused timestamps are wasted: by calculation about 1.6 million a second at the peak, so the catalog hands over to a new term about once a week,
not once in five months. An aborted transaction that had scanned a range delays the votes on that shard for one round trip.
