# A branch's memory at its shard

**Problem.** Shards' leaders took 128 of a checkout's 302 µs, where a skeleton's took 31. **That gap is still open.** The changes here
aim at cache misses that a profile showed, but no timing has shown their gain beyond the noise.

## How we knew where to look

We sampled real leaders for 6 s under `peak.toml`, at 6,500 checkouts a second, with two shards for each store and 200,000 accounts.
The cluster shared three cores of a crowded machine. Only the 60 largest functions were classified, so all rows but the first are lower bounds.

| share of the leader's thread, % | payments | seats | orders |
|---|--:|--:|--:|
| the kernel: waking, sockets, page faults and reads | 29 | 34 | 46 |
| the memtable's index | 13 | 9 | 3 |
| allocation | 6 | 8 | 7 |
| the lock table | 6 | 3 | 3 |

Finding a balance in a run was about 12% of a payments leader, and page faults were about 10% of an orders leader. Both overlap the first row.

**The roofline.** A checkout has seven keys, and one miss for each is 2.8 µs. Waking 50 shards 250 times a second is 11.7 µs a checkout at the peak.
With a warm cache and no sockets, its four branches take 13.7 µs. The sampled leaders took about 115 µs. So nearly nine tenths of their
time is sockets, reads, waking and starting cold. We expect fewer and larger turns to gain more than any shorter evaluation can.

## What we tried

We had planned one record for each key, with its claim, escrow and newest version, and an intent that lists its records. We did not build that.
All of the lock table was 3 to 6%, and we took most of that to be first touches, which such a record would have too.

1. **A key after all the others of its leaf needs no search.** An account's balance has the empty name, so its entries' abbreviated keys all
   tie, and each step of the search read a cold row. A split now reads the keys again only if that could break ties.
2. **A finished branch's memory serves the next.** A branch is boxed only if it waits. Holders lie in a slab. Effects, written values and
   ledger entries use buffers of which the last to be dropped is the first to return. Decoding a body still allocates.
3. **The lock table reuses its records and escrows**, in the same order. Its hash table holds only their numbers.
4. **A turn's requests are warmed together**, up to 32 at a time, so that their misses in the memtable overlap.

Each row adds one change to the row above. The figures are from `cargo bench -p ledgerline-steps --bench checkouts`, six runs in turns on one core of 32.

| µs a branch: least (most) | three seats | debit | credit to one payee | order |
|---|--:|--:|--:|--:|
| before | 4.21 (6.93) | 3.65 (4.87) | 2.38 (4.69) | 3.48 (6.12) |
| 1 | 4.20 (5.09) | 3.55 (5.94) | 2.32 (4.24) | 3.51 (4.48) |
| 2 | 4.28 (5.17) | 3.59 (5.43) | 2.41 (4.01) | 3.55 (5.46) |
| 3 | 4.04 (6.55) | 3.38 (6.52) | 2.31 (2.76) | 3.55 (4.34) |
| 4 | 4.05 (6.21) | 3.60 (5.64) | 2.48 (2.85) | 3.58 (4.63) |

All four together ran in turns with `c6fca5b`: `peak.toml` on `brambleway` and 32 cores, with a million accounts and `--time-scale 0.15`. Every audit passed.

| run | build | µs a checkout | stores' cores | p99 bought, ms | the host took |
|---|---|--:|--:|--:|--:|
| 1 | before | 263 | 14.5 | 288 | none reported |
| 2 | after | 244 | 13.1 | 94 | 2% |
| 3 | before | 238 | 13.2 | 238 | 11% |
| 4 | after | 239 | 13.5 | 980 | 25% |
| 5 | before | 245 | 13.7 | 478 | 16% |
| 6 | after | 227 | 12.5 | 144 | 1% |

The medians differ by 2%, which is within the earlier build's range.

## The choice

[A later attempt](a-cold-leader.md) took up the first and the third, and redid the other two. At the time, only the benchmark went into the product. The first three changes are in [a-branchs-memory.patch](a-branchs-memory.patch), since their gain is unproven
and the simulator's gate has not been run to its end on them. They pass the 506 scripted tests. With the fourth, they passed the unit tests too, and seed 0
caught the patch's planted bug. They still need the gate, the older planted bugs, a review of three unit tests that follow a renamed method or type, and a
second profile of a real leader, to see whether the index and allocation have shrunk there.

The fourth lost, and is in [warming-a-turn.patch](warming-a-turn.patch), which goes on top of that one. It costs a warm leader up to 7%, delays messages within a turn, and repeats how a body
is encoded. [An earlier try](a-leaders-memory.md) at the same idea lost too.

**Wrong guesses.** We expected the step benchmark to show these gains. Its cache is warm, so it can hardly show a miss that is saved: it needs
the cache flushed between waves. We also meant to count instructions, but the machine has no counters, and the benchmark crashes under Valgrind where `rustix` looks for the vDSO.

## What is left

- Smaller blocks for tables that are read often. A cold balance decompresses 4 KiB for one row.
- Operations that borrow their text from the body, which would end the last allocations and one copy of each order.
- The page faults of an orders leader. We do not know whether they go on after its first two memtables.
