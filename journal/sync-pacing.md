# Pacing syncs, turns and writes

(This describes the design with two forced writes. [Waves](waves.md) says what replaced it.)

**Problem.** Untuned, 162 processes on one machine could not hold peak: p50 785 ms and p99 4,955 ms,
with syncs taking 6 to 7 ms at the median. Every shard synced three disks as fast as it could, so the
decision groups, which everyone waits for, queued behind them.

**What was tried.** Single runs of 12 to 15 seconds with 1 or 2 million accounts, on shared machines,
so they show directions and not much more. [sync-pacing-compared.md](sync-pacing-compared.md) has
repeated runs. Times are for buyers who bought, in ms.

| change, cumulative | p50 | p99 |
|---|--:|--:|
| *on the benchmark machine* | | |
| none | 785 | 4,955 |
| only two replicas of a shard sync at once; 8 ms between entries | 199 | 709 |
| the same for decision groups; coordinators take a turn every 0.7 ms | 119 | 493 |
| stores take a turn every 1 ms | 63 | 586 |
| *on the development machine, after [cache-misses.md](cache-misses.md), with 3 or 4 cores taken by other work* | | |
| messages to shards go in rounds; rests adapt to the disk | 97 | 760 |
| the same, stores at a lower priority | 48 | 165 |
| the same, stores kept off some cores instead | 34 | 73 |
| up to 12 ms between entries instead of 8 | 33 | 59 |

**What is there now.**

- *A partner.* One follower gets each entry at once, and the other a bundle every 60 ms, or as soon as
  the partner is late. That saves nearly a third of all syncs.
- *Rests.* A sync slower than a free disk's has met a queue. That one signal sets the rest between a
  leader's entries and between its turns, so a quiet cluster waits for no timer.
- *Rounds.* A coordinator writes to all shards together, then rests in proportion to how many there were.
- *Cores.* A local cluster with more shards than cores keeps the coordinators to three in ten, and
  the stores to the rest. Only keeping the stores off a quarter was not enough at full size: that fell
  behind in three runs of three, and this held in two of two (one of them pinned by hand).

**Wrong guesses.**

- That the disk was the limit. Once syncs were paced it was the scheduler: with a sixth of the machine
  idle, the generator still ran hundreds of milliseconds late.
- That pinning each store node to one core would keep its caches warm. It gave p99 5,544 ms, because a
  hot shard then shares its core with five others.
- That the node could time its own syncs. It heard of them only after its rest, so the rest fed
  itself: at 1,000 checkouts a second p50 was 17 ms. Timed on the disk's thread, it was 3.
- That a slow sync always means a queue. On a machine whose disk was simply slower, `medium` rested
  at 800 checkouts a second and had a p50 of 15 ms. The rest is now also capped at 0.25 ms for each
  shard in the cluster. At 162 processes and half of peak the rest still costs more than it saves.
