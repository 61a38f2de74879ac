# Splits and merges overflowed the feed's offsets

**Found by** an independent check of healing and growth, on 372662da.

**How it showed.** A store with 8,000 commits was split and merged 52 times. The next commit panicked the coordinators, and did so again after every restart.
With three decision groups, the shard's leaders panicked first, at the sum of their places.

**Cause.** An heir's feed begins at the sum of its parents' ends, plus one. So each round doubled a `u64`. The sum saturated, and the next commit overflowed.

**Fix.**

- From cluster version 15 on, a succession takes the sum modulo a prime near 10^18. The layout says which rule each has, and the decision groups log it, so every replay agrees.
- An offset has 128 bits, so a feed that began at `u64::MAX` goes on. The encoding is a varint, so every stored offset keeps its bytes.
- `FeedOffset::end_of` had the same doubling in time. It followed every path to every ancestor that a log lacked: 2^n for n rounds. A restore meets that if a decision group
  had no commit for the store meanwhile. It now visits each once.

| other rule | why not |
|---|---|
| The larger of the parents' ends, or half of a parent's for each heir | The sum is what exposes a restored decision group, or an heir on an old disk. Both would hide missing commits. |
| Subtract where each parent's feed began | Exact, but neither a shard nor a checkpoint keeps that, so two stored formats would change. |
| 128 bits alone | It lasts 64 more rounds. |
| Modulo a power of two | An idle round takes x to 2x + 3, which then settles at -3: right where it wraps. |

**Cost.** Eight more bytes of memory for each offset. If d commits are lost and the sum wraps between the two counts, which for an aged store has a chance of d in 10^18,
the shard still halts, but it is taken for the side that lost them. Until `upgrade finish`, the heirs of a full feed begin at `u64::MAX` as before, and so expose no such loss.

**A cluster that had crashed.** Two clusters of 372662da, with one and three decision groups, were driven until they panicked. Started with the new build, each sold at once,
and went on through splits, merges, `upgrade finish` and a restart with no sale missing.

**What still grows.** Each round leaves three retired shards in the layout. Groups are numbered in 16 bits, so a change is refused after about 21,800 rounds.

**Tests.** `testing/sim/tests/scripted/generations.rs`, the unit tests in `crates/protocol/src/feed.rs`, and `testing/defects/splits-and-merges-overflow-the-feed.py`.
