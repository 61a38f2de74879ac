# Best available seats

**The problem.** Most buyers ask for the best four together, and name no seat. With a scan and conditional puts, under a tenth of 2,000 racing
buyers were served in 30 s, because all chose the same seats.

**The design.** The shard suggests a run, and the decision leader *binds* the transaction to it with plain conditional puts. So replays, splits, the feed and
archives never see a claim, and a wrong suggestion costs only time. [The API](../docs/api.md#best-available-seats) has the contract, and `testing/models/claims.py` the model: 188,926 states, with fourteen weakened rules that fail.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| Who picks? | The shard's leader, from a map in memory. | The shard could bind its own branch and vote at once, with no marks. But its pledge needs the seal of a timer that may be another shard's, which it must not see. Not built. |
| How does a pick travel? | As a `Prepare` of the unbound branch, in the same attempt as the bound one. Resends, fences, pledges, parking, windows, fair turns and `busy` then apply unchanged. | A message of its own would have needed each of those again. |
| Where do the seats go? | In a record ahead of the head, and at the end of the outcome's row. | In `Outcome` or the head they would have cost every plain checkout. |
| How is a timer planned before its releases are known? | The claim itself stands in as its last operation, so the pledges go to the right shards. | |
| Who builds a map? | The oldest pick, a slice at a time, in its partition's turns. | One queue of builds would let a client with many classes hold up every other block. If every pick built, each would wait for the same disk block. |
| A map that is dropped while picks wait | They get `busy`. | Built again at once, it would push out the next, for two seconds. |

An attempt has gained one pointer, and has lost more by narrower indexes in its order. A shard without maps pays one test at each vote and finish.

## What it costs

All figures are from a shared machine whose load was between 40 and 250, so they are upper bounds.

`cargo bench -p ledgerline-steps --bench binding`, for four seats:

| transaction | binding |
|---|--:|
| a claim | 1.7 µs |
| and a payment | 2.2 µs |
| and an order of 640 bytes | 2.4 µs |
| and a hold | 4.9 µs |

At 30,000 a second that is 7% of one decision leader's thread, so binding simply decodes the plan and encodes it again.

`crates/client/examples/best_available.rs` sold six blocks of 50,000 in turn, at 20,000 checkouts a second. Twelve nodes and the client shared four of that machine's cores. Each row is one run, and every seat was sold once.

| | seats' leader, for each checkout | both decision leaders | median | p99 |
|---|--:|--:|--:|--:|
| four seats by name | 26 µs | 30 µs | 18 ms | 40 ms |
| the same, again | 26 µs | 29 µs | 23 ms | 173 ms |
| claims, with the first map | 48 µs | 33 µs | 529 ms | 1.7 s |
| claims | 41 µs | 34 µs | 335 ms | 1.0 s |
| the same, again | 42 µs | 35 µs | 526 ms | 1.3 s |
| the same, at a load of 40 | 33 µs | 30 µs | 26 ms | 127 ms |

**So the goal of 30,000 a second with a p99 of 50 ms was missed there,** and has not been tried on a quiet machine. At that rate the backlog grew throughout, and on those four cores it did for sales by name too.
At 10,000 a second the p99 was still 107 ms, probably because the first buyers of each block wait for its map. The p99 of 5,000 racers for 100 seats was 51 to 104 ms.

A claim costs the seats' leader about 15 µs more than a sale by name. A profile gives the map about half of that, with its build. The table's lookups and scans take a quarter of the thread. [Later work](a-busy-shard-leader.md) took up these three:

- Tell the map of a whole run at once, where it now takes each seat by itself four times.
- Read each block of the table once for a run's conditions, which lie side by side.
- Begin a block's map before its first claim, whose buyers now wait for the whole build.

## Wrong guesses

- **The decision leader was thought to be the bottleneck.** It is the shard's leader, since one block has one thread.
- **The first map kept seats in trees by their stems** ([the patch](best-available-seats-trees-of-text.patch)). A claim of four seats made about 75 searches there, and comparing text took 28% of the thread.
  Rows now have numbers, and the run that moved last stays out of the index of keys.
- **Marks first lasted until the finish.** The simulator's check for idle waits knows only of holders, so a mark now ends at its vote, and counts as a holder until then.

## What the simulator does not try

No receipt can show which seats were claimed under an id that has expired. So the story `claims` keeps outcomes for a day, and seeds with small limits make no claims.
Two seeds of `tangle` failed on that at first: it draws its own retention.
