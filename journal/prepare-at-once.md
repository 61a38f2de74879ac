# Prepare all branches at once, unless the partition is contended

**Problem.** A checkout made five round trips in a row. Two were for votes: the seats' shard first, so that a buyer who had
lost a race cost the other stores nothing, and then the rest. But nine checkouts in ten lose no race, and on 54 virtual
machines the second trip took 8 ms of a median of 37.

**Decision.** All branches go at once. The decision leader keeps two small counters for each partition, in a hashed table
(`crates/coordinator/src/decision/leader/contention.rs`), and sends one branch first if either is high:

- *A crowd:* more than 16 transactions in 10 ms. This needs no reply, so it shows a race on a quiet partition after about a millisecond.
- *A run of conflicts:* refusals and waits lead votes by three. This shows a block that has sold out, or a payer who keeps failing.

A branch that is sent beside others may not queue for a key, since its attempt holds other keys and could deadlock. If it is
blocked, the attempt starts again with that branch first, as it always did.

**Measured.** One run of `peak.toml` on 54 virtual machines, with throwaway switches changed every two seconds so that all
four designs met the same conditions. Milliseconds, from a request's arrival at its decision leader to its outcome:

| branches | timestamp | median | p99 | commit with this design |
|---|---|--:|--:|---|
| seats first | after the votes | 26.5 | 56.6 | `00268e9` |
| seats first | [beside them](timestamps-beside-the-votes.md) | 21.2 | 44.8 | only as a switch |
| at once | after the votes | 19.2 | 43.1 | only as a switch |
| **at once** | **beside them** | **14.4** | **36.3** | `aed9ee7` |

The core threads' CPU was the same in all four, within 2%.

**What it costs.** A refusal that nobody predicted has about three other branches to undo. At the peak, where refusals are
scattered over 20,000 blocks, that took the undone branches from 0.66 to 2.93 for each refusal, and the branches staged up by 6%.
Four refusals in ten also start twice, because the seat was still held when they arrived. During `hot-section.toml`'s races it is 1.53 against 0.81, which misses the goal of 1.0.
On one machine, where a round trip is cheap, [the design gains nothing](runs/benchmarks.md#the-peak-on-one-machine).

**Options that were argued and not built.**

- *Remember keys, not partitions.* Each decision leader sees only a quarter of the sales, so it could predict only a quarter of the scattered
  collisions. In a race the partition says the same, sooner.
- *Let the contended branch queue while the others hold their keys.* It saves the restart. But a waiter would hold locks, which is the failure that early
  validation exists to prevent, and it needs a global order of waits that the contended store does not follow.
- *Judge by refusals alone.* They come back one round trip late. In a race that is over in 40 ms, a quarter of the racers would have gone to every store by then.

**What an independent attack found.** With orders partitioned by event, both the block and the event had a crowd, and the orders went first. A tie now goes to the
riskier kind of operation. And while a seats shard was away, every checkout for it held its payment for 3 s, so reads of the venue's balance took 3.5 s where they had
taken 10 ms. A shard that has been silent for 250 ms now goes first, whichever store it is in. The checkouts that begin before that still hold their other keys until they give up.

**A surprise.** With `conditions_first`, a stale read in one store could now be reported before the taken seat in another, and a scripted test
said so. The coordinator now waits for the other shards after a `conflict` too, just as by default it waits after a failed condition.

## Where the undone branches come from

We took the 1.53 to mean that a race is noticed too late. **That was wrong.** In short, unaudited runs of `hot-section.toml` on `brambleway`:

| | branches undone for each refusal |
|---|--:|
| Ordinary sales alone | 2.81 |
| With the races | 1.52 |
| The races, among ordinary buyers who never collide or lack funds | 0.02 |

So a racer who loses costs the other stores nothing already, and no quicker rule could help. The rest are the workload's scattered refusals, as many as the racers': one buyer in twenty
has an empty account that was never seen before, and one in twenty picks a seat that has just gone. The first kind would explain nearly all of `b30e4a1`'s 0.81. To reach 1.0, two thirds of the second kind would have to be foreseen (calculated), and a
leader has seen only its own group's quarter of the sales. Otherwise the seats must go first for everyone, which is the round trip that this design removed. We kept the round trip off, and **the goal stays missed**.

**So does that of an undo within 5 ms.** An abort that frees a seat goes ahead of the next wave. The others free a payer's reserved funds and a new order's key, and wait for it, which takes most of its 5.5 ms. Sending them all
early took the p99 of an undo from 10.2 to 5.1 ms in one run, and from 11.3 to 7.7 in another, for 16 to 19% more TCP segments and about 3% more CPU. On a network it had [made every commit slower](waves.md#one-kind-of-wave). We did not keep it.
