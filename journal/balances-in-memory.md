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
