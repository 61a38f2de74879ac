# Figures of earlier builds, up to `62fbd677`

The manual gave these until [the last timings](the-last-timings.md) replaced them.

Settings are the defaults, with fsync on. Unless stated otherwise, one 32-core virtual machine with one disk ran everything, over loopback without TLS:
the servers on 24 cores, and the load generator on 8. Its speed drifts by up to 40% with its host's other tenants.
Latencies are in ms, with one figure for each run. Audits passed.

## The peak

`workloads/peak.toml` buys 81,000 times a second for 60 s, with 30 million accounts, from the shape `brambleway`, which has 12 coordinators in groups of twelve, and 150 store nodes.
**The rate is carried, but every run misses 50 ms, the best by nearly six times.** A run's p99 is the worse of those who bought and those who were refused.

Two release builds took turns at `ledgerline bench workloads/peak.toml --shape brambleway`, on AMD EPYC cores.

| | `62fbd677` | `372662da`, with groups of five |
|---|--:|--:|
| The host took, % of the cores | 0.1, 3.5, 1.3 | 0.4, 0.0, 0.0 |
| Bought, thousands a second | 81.3, 81.2, 81.2 | 81.2, 81.3, 81.2 |
| Gave up | 0, 0, 0 | 0, 0, 0 |
| Median, bought | 37, 78, 64 | 22, 13, 15 |
| **p99** | **286, 1,344, 2,512** | 855, 153, 147 |
| p99, bought | 210, 1,090, 1,540 | 595, 93, 90 |
| p99, reads | 142, 334, 563 | 571, 68, 62 |
| Servers' CPU, µs a checkout | 213, 220, 223 | 205, 178, 182 |
| Bytes written for a checkout | 5,700, 5,700, 5,600 | 7,400, 6,800, 7,100 |

**`62fbd677` is slower than `372662da`:** its median was higher in every turn, and its p99 in the last two, when the host also took more from it. None of its seconds had a p99 within 50 ms.
The generator ran over 5 ms late in those two runs, and in the other build's first. [The journal](the-peak-after-resting-flushes.md) has each run's steps, cores and syncs.

The other figures on this page are from builds that synced once for each commit, and whose default was groups of five. These two took turns on the whole peak:

| | `83f9cd2c` | `f7c2f21` |
|---|--:|--:|
| Median | 16, 14, 14 | 133, 49, 51 |
| p99, bought | 89, 40, 150 | infinite, 4,453, 4,242 |
| p99, refused | 137, 62, 241 | infinite, 4,750, 5,317 |
| p99, slowest store's syncs | 37, 15, 61 | 246, 295, 213 |
| Servers' CPU, µs a checkout | 192, 192, 187 | 255, 262, 257 |
| Bytes written for a checkout | 6,700 | 7,700 |

Syncs were slow in [all six](one-machine-after-the-slow-spell.md). In `f7c2f21`'s first, the host took 7%. On another machine its p99s were 99, 84 and 810.

On a quiet host, with `--accounts 3000000 --time-scale 0.5`, `ab39d0c6` had p99s of 21, 21 and 20 (refused: 41, 41, 39).
The refused wait longer because an interactive buyer reads and commits twice.

With 3 million accounts, `83f9cd2c` also misses 50 ms on these:

| | p99, bought | refused |
|---|--:|--:|
| `peak.toml --time-scale 0.25 --own-ids` | 71, 46, 219 | 119, 94, 323 |
| `doors-open.toml --time-scale 0.3 --read-scale 3 --set block_skew=0.6` | 41, 48, 47 | 50.4, 55, 55 |

This disk overwrites over 1 GB/s, but fell to 300 MB/s after 15 GB of new data. `testing/disk.py` measures yours.

## Beside backups, exports and carts

`testing/drills/archive.py` and `testing/carts.py --shape brambleway --beside` ran these on `83f9cd2c` at the peak's rate.

| | sales' p99 | result |
|---|--:|---|
| Continuous archive | 20, 65, 24 (without: 19, 26, 24) | CPU within 3% |
| Backup, leaders killed | 25 | 7.5 million rows in 4.5 s, restored in 2.9 |
| Change feed | 68, 36, 86 | 350, 320, 460 behind at p99; 31% more written |
| Exporting 30 million accounts, `2e0bedf7` | 27 | 36 s, summing to zero |
| A million carts, half lapsing, four leaders killed | infinite, 40 | All whole, none early; 971, 304 late at p99, between kills |

In the carts' first run (host: 3%), **118,123 buyers gave up**. Idle, `brambleway` uses 0.85–0.93 cores.

## On many machines

Twelve coordinators had 8 cores each, and 42 store machines 2, with TLS and 3 million accounts. They were virtual, on crowded hosts, with a bare round trip of about 2 ms. Each figure is from one run.

| | `216e7e44` | `c05bddb9` |
|---|--:|--:|
| The whole peak: median | 51 | 67 |
| p99 of those who bought, and of those who were refused | 97, 191 | 157, 260 |
| `workloads/ladder.toml`: most purchases a second with nobody giving up | 244,000 | not run |

Commits top out near 270,000 a second. [The journal](../where-the-time-goes.md) also has runs with faults.

## Beside other systems

Each system ran the same checkout, with three replicas and fsync on. That is the peak's checkout, without its reads, interactive buyers, retries and refunds.
Ledgerline had four decision groups of three, and 16 shards.

In one [`cargo xtask sweep`](../../docs/postgres-peer.md), `65c04b4c` held 144,000 purchases a second within 50 ms, and missed at 173,000. Batched PostgreSQL, with 12 workers, held 124,000 and missed at 145,000.
[Two more sweeps](one-machine-after-pacing.md) timed out.

**Every row below is from an older sweep**, with `f7c2f21` and other drivers. CPU time and bytes are for one purchase at the highest rate, over all replicas.

| system | most purchases a second | with a p99 within 50 ms | CPU, µs | bytes written |
|---|--:|--:|--:|--:|
| PostgreSQL 18.6, with the application batching its checkouts | 203,000 | 144,000 | 75 | 5,700 |
| **Ledgerline**, of which only two rates were tried | 165,000 | 119,000 | 116 | 6,700 |
| TigerBeetle 0.18.2, which stores no order | 43,000 | none from 10,000 up | 63 | 16,700 |
| FoundationDB 8.0.1, three copies | 32,000 | about 11,000 | 531 | 18,100 |
| FoundationDB, two copies | 25,000 | 16,000 | 594 | 11,300 |
| PostgreSQL, with one call for each checkout | 23,000 | 19,000 | 644 | 6,700 |
| MongoDB 8.3.7 | 7,300 | none from 3,200 up | 2,624 | 7,100 |

On a noisier machine, in three turns within 50 ms, PostgreSQL held no rate, 52,000 and 72,000, and Ledgerline no rate, 76,000 and 81,000.

**Method.** Each run loads a million accounts into an empty database, warms up, is timed for 9 s, and is audited. A sweep saturates the system, and then bisects for
a p99 of 50 ms under Poisson arrivals. Each system had one sweep, and each rate one run. The other systems' drivers are not in this repository.

- **In the others' favour:** only Ledgerline commits across three separate stores, and only it and TigerBeetle keep each account's entries. PostgreSQL, which waits for one of two standbys, runs at read committed, with no failover and no checkpoint.
  MongoDB runs with snapshot isolation. Batching needs one application process that sees all the checkouts of a block of seats.
- **In Ledgerline's favour:** it was designed for this workload, and the others had minutes of tuning. Its client batches calls, and short runs put off its merges.
  Sharing one disk hurts TigerBeetle and FoundationDB most. FoundationDB was not the vendor's build, and its driver was nearly out of cores.

## Every way to call

One run of `cargo xtask bench-clients` at `554a5edd`, with one client process and a `small` cluster on six AMD EPYC cores. Figures are thousands of checkouts or rows a second: for a small job, and for one ten times larger.

| | checkouts | reads | scans | imports | exports |
|---|--:|--:|--:|--:|--:|
| *The small job* | 200 callers | 1 key a call | 10,000 rows | 20,000 | 20,000 |
| Rust | 44, 82 | 25, 99 | 117, 132 | 253, 264 | 220, 214 |
| Go | 32, 60 | 20, 80 | 168, 118 | 69, 128 | 211, 155 |
| Java | 44, 82 | 1.5, 25 | 138, 178 | 122, 181 | 151, 157 |
| TypeScript | 29, 36 | 14, 39 | 47, 44 | 47, 61 | 53, 45 |
| Python | 14, 15 | 4.9, 19 | 45, 45 | 43, 54 | 53, 38 |
| Plain HTTP | 2.7, 2.7 | 1.8, 18 | 143, 108 | 45, 91 | 102, 104 |
| Unary gRPC | 2.7, 2.3 | 1.6, 14 | 75, 86 | 65, 65 | 67, 88 |
| The command | 0.4, 0.5 | 0.6, 4.9 | 69, 67 | 69, 69 | 126, 95 |

Rows pass through a Python program that checks them, which limits the quicker clients. Python, with 32 threads, also makes the last three rows' calls.
At 20,000 a second, a checkout costs the servers 147 µs on a stream, 154 in an HTTP batch, and 187 in its own HTTP request.

## With your own PostgreSQL

`testing/drills/postgres.py rates` writes a row and a seat from Python, against PostgreSQL 15 and `ledgerline dev`. These are commits a second: the median of three runs, and the worst. The machine was busy, so trust only ratios.

| | one caller | 32 callers | 8 callers, one hot row |
|---|--:|--:|--:|
| PostgreSQL's own two-phase commit | 92, 61 | 1,476, 1,335 | 102, 95 |
| [Both](../../docs/postgres.md) | 26, 24 | 677, 600 | 33, 30 |
