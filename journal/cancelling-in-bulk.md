# Cancelling in bulk

**Problem.** After half a minute's outage at the peak, 2.4 million ids may be resolved at once, and one decision leader [took over five seconds](bugs/too-many-ids-in-doubt.md) to cancel them. That leaves 2.08 µs for each.
We first suspected the meter of work, by which the simulator times a turn. So `cargo bench -p ledgerline-steps --bench doubts` cancels that many on real nodes, with their messages encoded and their disks in memory.
The leader's thread took 2.8 µs, and the meter said 3.7. So the bug was real.

**Decision** (`crates/coordinator/src/decision/leader/cancelling.rs`). It needs cluster version 18.

- A gateway sends the resolves of one turn as one request, of up to 32. A lone one goes as before, and nothing waits for company.
- The leader prefetches their rows. An id that has no outcome and is not under way gets a record that is only the id, of about 14 bytes. Any other goes the way of a lone `resolve`.
- One response names the calls, once the last record is applied and a shard has logged its tally.

Each id is pending like any other, so a leader still proposes once for each. Archives and the change feed see an ordinary cancellation. A commit's path has one more test of an empty queue. `explain` has no notes of such an id.

| option | verdict |
|---|---|
| Ids go into the log unexamined, and the first outcome wins | Argued. Each replica would have to look the id up as it applies the record. That may read the disk, for which applying cannot wait. |
| The ids are kept in a set of their own, and not among the pending | Argued. It would save about 0.3 µs. But commits, administrators' resolves and the adding of groups would each have to look in two places. |
| A gateway holds its first resolve back for company | [Built later](#waiting-for-company), in part. In the simulator 8% of the ids went alone, and a request had nine. It would save about 0.2 µs there, and delay every lone `resolve`. |
| Larger requests | A node takes 4,096 messages in a turn whatever they hold. With 32 ids in each, twelve gateways' full windows already make a turn of about 50 ms, by estimate. |

## Measured

The machine had seven times as many busy threads as cores. The builds took turns. The three parts were not measured apart.

| | before | after |
|---|--:|--:|
| the leader's µs for each id, in the benchmark | 2.75, 2.83 | 1.67, 1.85 |
| the same, by the meter | 3.67 | 1.49 |
| ids that the simulator's scene resolves in 5 s, of 18,750 | about half | 17,218 |
| millions cancelled by `testing/defects/resolve-flood.py`, with nodes and flood on four cores | 1.64, 1.35, 1.23 | 1.49, 1.48, 1.64 |

So the benchmark's 2.4 million take 4.0 to 4.4 s of the thread, and took 6.7. The flood on real processes shows no gain. We infer that its cores go to sending calls and turning them away, but did not trace it.

By a profile, 0.9 µs is now the table's, 0.4 goes to taking the id on, and 0.4 to applying it. The meter charges 0.35 for each of those two. It was a third too high, and is now 15% too low, so **the simulator overstates the gain**: 1.9 times, where the benchmark has 1.6.
The scene still failed, since its leader is also a gateway and its requests were small. A lower charge would pass it, and prove nothing.

## Waiting for company

A gateway now keeps gathering while its last request with several ids is unanswered, until it has 32, or that request has been out for 100 ms. So requests grow as the leader falls behind. No charge of the meter was changed.

| | before | after |
|---|--:|--:|
| The simulator's scene | 17,218 ids in 5 s | all 18,750 in 4.7 s |
| Millions cancelled by `resolve-flood.py`, on eight crowded cores, in turns | 2.76, 2.97 | 3.19, 3.27 |
| The slowest outcome for another client meanwhile, in seconds | 1.0, 0.9 | 1.0, 1.2 |

Those figures are of the first draft, in which a lone resolve held up the next too. Two scripts in `resumed` failed with it, since they send two resolves 8 ms apart and need two entries. So calls that come one at a time never wait. The scene passes with that too.

**Cost.** Behind such a request, a resolve waits for up to one more round trip.

**Tests.** The scripts in `cancelling`, with groups of three, five and twelve, `applications::nor_do_resolves_that_go_together`, and the planted `bulk-*`. `testing/models/cancelling.py` also covers [the abort of an orphan](bugs/resend-waits-out-a-flood.md#a-leader-that-dies-between-the-votes-and-the-decision).
It holds in 1,419 states, and each of seven weakened rules breaks it.
