# One machine, after the changes for slow spells

The build is `83f9cd2c`, whose nodes are `aedfa938`'s. It has both changes of [a slow spell](../a-slow-spell.md). Each of the main sections had a fresh AMD EPYC guest of 32 cores, and release builds with default settings.
The number of runs was fixed beforehand, and every run is here. Waits are in ms.

*Host* is the share of the cores that the host took while the load ran. A share in brackets is of the whole job, loading and audits included, and can be a third of the other.
*Waited* is how many seconds the guest's cores, added together, waited for the host's during the whole job. *Syncs* is the p99 of the nodes whose syncs were slowest.

## The drills

The order was: restore, backup, archive, feed, copies, carts, copies, carts, copies, growing. Every audit passed.

### Archives, backups and the feed

`testing/drills/archive.py`, at 81,300 purchases a second. Nobody gave up.

| arguments | run | median | p99, bought | syncs | nodes' cores + archiver's | nodes' MB/s | host | waited | result |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| `restore --seconds 30` | | 13 | 26 | 6 | 18.04 + 0.26 | 591 | 0.1% | 1 | 1,516 MB restored in 10.3 s |
| `backup --seconds 20 --accounts 5000000` | | 13 | 25 | 6 | | | 0.2% | 2 | 4.5 s, and no kill came too late. Restored in 2.9 s, with the same 7,473,390 rows |
| `plain archive --turns 3 --seconds 20` | plain | 12 | 19.1 | 5 | 16.16 | 598 | 0.1% | 66 in all six | |
| | archive | 12 | 20.2 | 5 | 16.39 + 0.11 | 602 | 0.1% | | |
| | archive | 17 | 65.0 | 10 | 16.57 + 0.12 | 599 | 6.8% | | |
| | plain | 14 | 26.3 | 7 | 16.82 | 600 | 0.8% | | |
| | plain | 13 | 23.8 | 8 | 16.74 | 598 | 0.4% | | |
| | archive | 13 | 24.2 | 7 | 16.96 + 0.12 | 602 | 0.4% | | |
| `feed --turns 3 --seconds 12` | | 23 | 68 | 18 | 17.39 | 789 | 4.9% | 53 in all three | 0.35 s behind at p99, with all 213 marks |
| | | 18 | 36 | 7 | 17.72 | 792 | 1.0% | | 0.32 s, all 248 |
| | | 19 | 86 | 11 | 17.26 | 773 | 4.7% | | 0.46 s, all 231 |

The restore was three times as fast as the writing, against a goal of twice, and the feed was within its second.
By the medians an archive adds 2% to the p99 and nothing to the CPU time, against a limit of 15%. Pair by pair it adds 6%, 147% and 2% to the p99, the second on a busy host.

The feed is not free: the nodes write 31% more while it is followed. Sales were slower too, but so was the host, and no plain run took turns with these.

### Carts beside the peak

`testing/carts.py --shape brambleway --beside 'workloads/peak.toml --accounts 3000000 --time-scale 1.8'`. A million carts were open together, half lapsed, and four leaders were killed. The sales' figures include the kills.

| bought a second | gave up | median | p99, bought | refused | lapses late when calm: p99, most | around the kills | generator late | syncs | elections | host | waited |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 79,968 | **118,123** | 30 | infinite | infinite | 971, 2,916 | 1,124, 2,994 | 3,000 | 21 | 14 | 3% | 177 |
| 81,231 | 0 | 17 | 40 | 62 | 304, 364 | 333, 2,349 | 3 | 7 | 8 | (0.1%) | 4 |

Both meet the carts' goal, of 99% within a second when no fault is under way, but the first by only 29 ms. **In that run the sale was overloaded.**
Its lapses were over a second late in most of their last 24 seconds. Syncs were quick, so a shortage of CPU time is the likelier cause, but that was not confirmed.
The generator has no cores of its own here, and a visitor whom it would send 3 s late counts as giving up. We did not keep how many of those there were. The script exits with 0 even when buyers give up.

### What copies cost

`testing/drills/copies.py --rate 25000`. Figures are single seconds' p99s. Nobody gave up.

| calm: median, worst | worst with copies | times the usual | failovers: store, coordinator | longest wait | host | waited |
|--:|--:|--:|--:|--:|--:|--:|
| 20, 29 | 31 | 1.52 | 83, 30 | 139 | (0.4%) | 16 |
| 19, 24 | 25 | 1.31 | 86, 23 | 122 | (0.0%) | 1 |
| 20, 24 | 26 | 1.28 | 88, 24 | 121 | (0.0%) | 1 |

All are within the limit of twice.

### Growing at the full peak

`testing/drills/peak.py --rate 83000 --made-by` with `f7c2f21`'s binary, once. The host took (8.0%), and the cores waited 529 s.
Adding a host took 0.1 s, splitting `payments-0` 27.1 s, adding a store 0.4 s, and removing a host 8.0 s. The changes ended at 68 s of the load's 70.
Nobody gave up, and the longest wait was 428 ms, against a limit of a second. The p99 was 101.

## The full peak

`ledgerline bench workloads/peak.toml --shape brambleway`, each build with its own generator, in this order. Every run passed both audits.

| build | bought a second | gave up | median | p99, bought | refused | reads | worst second | syncs | CPU, µs | bytes | memory, GB | elections | host | waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `f7c2f21` | 79,141 | 120,056 | 133 | infinite | infinite | infinite | infinite | 246 | 255 | 7,324 | 24.5 | 2 | 7% | 216 |
| `83f9cd2c` | 81,249 | 0 | 16 | 89 | 137 | 59 | 301 | 37 | 192 | 6,747 | 26.0 | 0 | (0.1%) | 9 |
| `f7c2f21` | 81,149 | 0 | 49 | 4,453 | 4,750 | 3,785 | 6,198 | 295 | 262 | 7,694 | 24.2 | 0 | (0.1%) | 5 |
| `83f9cd2c` | 81,252 | 0 | 14 | 40 | 62 | 32 | 118 | 15 | 192 | 6,739 | 25.3 | 0 | (0.1%) | 4 |
| `f7c2f21` | 81,222 | 0 | 51 | 4,242 | 5,317 | 4,216 | 8,489 | 213 | 257 | 7,897 | 25.1 | 2 | (0.0%) | 3 |
| `83f9cd2c` | 81,252 | 0 | 14 | 150 | 241 | 96 | 527 | 61 | 187 | 6,625 | 27.3 | 0 | (0.0%) | 2 |

The rate is met. **The goal of 15 ms is missed in every run, and so is the workload's own 50 ms** for bought and refused together. Memory is no less than `f7c2f21`'s.

Every run seems to have had a slow spell of the disk, though the disk itself was not watched. [On another guest](one-machine-after-pacing.md#the-full-peak), syncs took 6 ms in good runs, and `f7c2f21` had p99s of 99, 84 and 810.
So the gap here is how the two builds bear a slow disk, and is far wider than on a good one. The newer build's p99 was about 2.5 times its syncs' in each run.

## Own ids, and many reads

Both have `--shape brambleway --accounts 3000000`. The builds took turns, and each turn ran the first workload and then the second.
Nobody gave up, and every run passed both audits. The host took (0.1%) at most, and no turn waited over 3 s.

`workloads/peak.toml --time-scale 0.25 --own-ids`, at 81,250 purchases a second:

| build | median | p99, bought | refused | reads | syncs | CPU, µs | bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| `a1c49abf` | 47 | 968 | 1,004 | 480 | 13 | 223 | 10,315 |
| `83f9cd2c` | 23 | 71 | 119 | 68 | 37 | 175 | 10,041 |
| `a1c49abf` | 25 | 105 | 176 | 93 | 57 | 205 | 9,917 |
| `83f9cd2c` | 22 | 46 | 94 | 48 | 18 | 182 | 10,217 |
| `a1c49abf` | 23 | 72 | 118 | 66 | 45 | 197 | 9,992 |
| `83f9cd2c` | 25 | 219 | 323 | 185 | 164 | 182 | 9,787 |

By the medians, CPU time fell by 11%, and the ranges do not overlap. The p99s' ranges do, so no gain in latency is shown. **Every run misses 50 ms.**

`workloads/doors-open.toml --time-scale 0.3 --read-scale 3 --set block_skew=0.6`, at 52,100 to 52,600 purchases a second:

| build | median | p99, bought | refused | reads | syncs | CPU, µs | bytes | generator late |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `a1c49abf` | 66 | 282 | 317 | 363 | 14 | 151 | 4,515 | 5.4 |
| `83f9cd2c` | 22 | 41 | 50.4 | 38 | 6 | 145 | 4,251 | 2.6 |
| `a1c49abf` | 80 | 510 | 553 | 575 | 18 | 153 | 4,514 | 6.9 |
| `83f9cd2c` | 23 | 48 | 55 | 42 | 8 | 147 | 4,261 | 2.7 |
| `a1c49abf` | 117 | 1,002 | 1,130 | 2,406 | 21 | 159 | 5,256 | 8.2 |
| `83f9cd2c` | 23 | 47 | 55 | 43 | 6 | 143 | 4,239 | 2.6 |

The fifth row had an election. By the medians the p99 is an eleventh of what it was. Purchases and reads are within the workload's 50 ms, and **refusals just miss it** in all three runs.
