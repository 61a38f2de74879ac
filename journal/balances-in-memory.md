# Balances in memory, and what else a shard's leader spends

**Problem.** At the peak the 50 shards' leaders took 72 of a checkout's 171 µs, and a skeleton's take under half of that. One payee was to take 300,000 credits a second.

## Where the time went

All leaders of `2e0bedf7` were sampled for 4 s, under `peak.toml` on `brambleway` with 10 million accounts, at 56,000 checkouts a second on 16 cores.
They took 68 µs a checkout, and each woke 220 times a second. Functions were sorted by their names, and those under 0.01% are left out.

| | share, % | parts |
|---|--:|---|
| For each wake | 30 | sleeping and waking 10, sockets 10, the turn's own upkeep 10 |
| **Finding a payer's balance** | **13** | the system call 5, the index 2.5, filters 2, unpacking 1.3 |
| The rest of a branch | 48 | evaluating and finishing 11, encoding and decoding 9, locks 6, copying 4, the memtable 4, prefetching 4, allocation 3, queues 3, generic code 5 |
| The log | 7 | packing entries 5, page faults 2 |
| Reads | 1 | |

With the peak's 1.9 million accounts in a shard, finding balances was 34% of a payments leader.

**The roofline.** We chased 300 pointers after each sleep of 4 ms on the crowded machine. Each took 120 to 320 ns, whether or not they lay in huge pages, and whether or not they shared pages.
Warm and close together they took 5. So a wake costs what it touches, and little is kept from one to the next. A balance needs one such miss, and had about a dozen and a system call.

## The decision

A leader keeps the newest row of each counter that it writes, in buckets of 512 bytes that are found from the partition's hash alone. So the forecast can prefetch them. Keys are kept whole.

| option | verdict |
|---|---|
| A slot of 64 bytes for each key | Not built. An account that is named by a UUID would not fit. |
| Only a hash of each key | Not built. It would halve the memory, but clients choose the keys, and a collision would be a wrong balance. |
| A budget of its own | Not built. The least budget would rise from 832 MiB, for memory that followers never use. The cache takes what the log leaves of its share instead, and gives it back as the log piles up. |
| Keeping accounts that have only been opened | Built, and taken out. They made the cache grow for nobody's payment, and a simulated flood of new accounts sold too few. |
| Keeping what is read, too | Not built. A payment writes what it has read, and a scan of all accounts would push the payers out. |

**What it does not do.** A new leader starts with an empty cache, and pays the old price for each account's first payment. The benchmark opens its accounts just before it sells, so it shows a leader that has lasted.
Such a leader's table is now seldom read, so it merges and packs as a follower's does. A balance that is not cached then costs more than it did.

## Each change by itself

`peak.toml` on `brambleway` with `--accounts 6000000 --time-scale 0.15`, on 32 cores, in turns, at 81,000 bought a second. Each row adds to the one above, and all have the coordinators of `5678f623`.
The figures are core threads' CPU time over 4 s, in µs a checkout. **These runs were stopped before their audits.** The host was busy during the third round.

| | all leaders | payments' leaders | verdict |
|---|---|---|---|
| Before | 89.0, 83.4, 85.5 | 35.4, 34.8, 36.5 | |
| Balances in memory (`07640f79`, `97f9d532`) | 77.0, 79.1, 78.3 | 26.8, 28.4, 28.7 | **About 7 µs** |
| The allocator links its free blocks, keeps up to 1,024 of a size, and prefetches the next (`135b0eac`) | 74.9, 76.0, 76.9 | 26.9, 27.3, 28.1 | About 2 µs |
| A smaller evaluation, and prefetches for recent pages and for a backlog (`5a70a54d`, `51cc43f2`) | 76.4, 77.2, 76.0 | 27.7, 28.0, 27.6 | None at the peak. Kept for a saturated leader, where it is not proven either |

The first row is above the 72 µs that we began with, which came from another guest and a longer run. A leader here woke 400 to 950 times a second, and in a smaller cluster a further wake cost 58 µs.
All servers took 195 to 199 µs in the last row. **The aim of 85 is far off.**

With 1.9 million accounts in each of two shards, finding balances fell from 34% of a payments leader's samples to under 2%. The cache itself took about 4%.

## The whole program as one unit

The same on 16 cores at 48,700 a second with 3 million accounts, in turns, without audits. In the third round the last build did not keep up, for a reason that we did not find, so its figures are left out.

| | all leaders | all servers |
|---|---|---|
| `2e0bedf7` | 63.0, 65.0, 62.3 | 156, 162, 150 |
| `51cc43f2` | 54.7, 56.0, 59.9 | 142, 148, 158 |
| That with `lto = "fat"` and `codegen-units = 1` | 50.9, 52.4 | 138, 142 |

Its build took ten minutes on crowded cores. For 3 or 4% it is not the default, but `cargo build --profile whole`. One unit without fat LTO was not timed again.

**Huge pages for the heap** were tried once more, with a throwaway library, in two pairs side by side. The leaders' CPU time differed by under 1%.

## One payee

`crates/client/examples/one_payee.rs` on the shape `groups=4,payments=5`, with the payee's leader alone on a core, over 6 s. Every balance was right. Thousands of credits a second:

| | 32 cores, in turns | 16 cores of a crowded machine |
|---|---|---|
| Without these changes | 304, 296, 185 | 244, 259 |
| With the cache | | 244, 254 |
| And the allocator (on the right, the smaller evaluation too) | 274, 181, 187 | 268, 265, 354, 241 |
| With all of them | 295, 241, 178 | 266, 271 |

**No gain is shown, and 300,000 is not held.** The left column leans towards a loss, and the right towards a gain. The host moves one build's figure by half.
A saturated leader sets many requests aside, and they are cold when they run. Packing its entries is 7%, and nothing else is above 5. We still think that a safe margin needs one branch for a wave's credits.

## Idle

`2e0bedf7` on crowded cores used 0.93, 0.86 and 0.85 of a core in three periods of 5 s, and woke 7,000 times a second. The stores took 0.48 and the coordinators 0.38. That meets the aim, narrowly, and nothing was changed for it.

## Other traffic

One run each of the first table's last build, on 32 cores with a million accounts. Every audit passed, and nobody gave up. The goal is 50 ms.

| p99, ms | bought | refused | reads | the host took |
|---|--:|--:|--:|--:|
| `doors-open.toml --time-scale 0.2` | 30 | 38 | 27 | |
| The same with `--read-scale 3 --set block_skew=0.6` | **1,245** | **1,345** | **3,790** | 8% |
| `hot-section.toml --time-scale 0.15`, during the races (19, 26 and 14 before them) | 27 | 32 | 19 | 3% |
| `last-tickets.toml --time-scale 0.2 --set blocks=200` | 22 | **51** | 24 | |
| The same with `--read-scale 4` | 25 | **53** | 30 | 2% |

The second run, with 75,000 seat maps a second, had an election and a late generator. What was full is not known.
