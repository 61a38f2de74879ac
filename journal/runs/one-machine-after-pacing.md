# One machine, after waves were paced

Each section had a fresh AMD EPYC guest of 32 cores, and plain release builds with default settings. Rows are in the order run, and waits are in ms.
*Host* is the share of the cores that the host took. *Syncs* is the p99 of the store whose syncs were slowest. Every run in the tables passed its audits.

## Did pacing make the peak worse?

`ledgerline bench workloads/peak.toml --shape brambleway --accounts 2000000 --time-scale 0.2`, and the same with `--own-ids`. Each bought 80,600 to 81,300 a second, and nobody gave up.

| build | ids | median | p99, bought | p99, refused | syncs | CPU, µs | bytes | host |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `d786d35b` | steered | 21 | 179 | 226 | 10 | 201 | 7,145 | 0.6% |
| `d786d35b` | own | 294 | 4,343 | 4,756 | 18 | 217 | 9,412 | 12% |
| `1d78b659` | steered | 24 | 63 | 105 | 18 | 175 | 7,017 | 4% |
| `1d78b659` | own | 49 | 155 | 214 | 25 | 191 | 9,984 | 4% |
| `d786d35b` | steered | 29 | 79 | 121 | 15 | 173 | 7,102 | 10% |
| `d786d35b` | own | 189 | 1,054 | 1,491 | 27 | 204 | 9,861 | 19% |
| `1d78b659` | steered | 49 | 150 | 220 | 23 | 169 | 7,037 | 16% |
| `1d78b659` | own | 52 | 172 | 238 | 31 | 191 | 9,994 | 2% |
| `d786d35b` | steered | 21 | 52 | 87 | 16 | 171 | 6,958 | 5% |
| `d786d35b` | own | 75 | 247 | 313 | 11 | 204 | 9,921 | 0.1% |
| `1d78b659` | steered | 16 | 37 | 67 | 11 | 179 | 7,312 | 0.4% |
| `1d78b659` | own | 38 | 112 | 167 | 31 | 201 | 9,924 | 2% |

With steered ids no difference shows, but this host would hide a small one. With own ids the newer build was quicker in every pair, and still misses 50 ms.
Only the last of those pairs is fair, because the host took far more from the older build in the others. The second row had one election.

## The full peak

`ledgerline bench workloads/peak.toml --shape brambleway`. Each bought 81,200 a second, and nobody gave up.

| build | median | p99, bought | p99, refused | p99, reads | worst second | syncs | coordinators' syncs | CPU, µs | bytes | memory, GB | host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `f7c2f21` | 38.5 | 99 | 146 | 101 | 180 | 10 | 11 | 256 | 7,791 | 20.2 | 0.9% |
| `7f749728` | 18.8 | 113 | 173 | 80 | 298 | 37 | 21 | 175 | 6,629 | 19.7 | 0.3% |
| `f7c2f21` | 34.6 | 84 | 125 | 84 | 148 | 11 | 11 | 249 | 7,805 | 20.9 | 0.3% |
| `7f749728` | 12.9 | 24 | 55 | 24 | 65 | 6 | 4 | 170 | 6,617 | 19.5 | 0.0% |
| `f7c2f21` | 45.1 | 810 | 1,049 | 790 | 2,015 | 164 | 107 | 253 | 7,808 | 24.1 | 0.1% |
| `7f749728` | 12.7 | 24 | 54 | 24 | 62 | 6 | 4 | 168 | 6,617 | 19.7 | 0.0% |

The third row had one election. Each build's worst run had slow syncs while the host took next to no CPU time. We do not know whether the host's disk or our own writing slowed them.

This is no gain over `2d603e10`, which on another guest had p99s of 25, 123 and 24, at 171, 176 and 171 µs. The aims of 15 ms, 6 KB and a third of `f7c2f21`'s CPU time are all missed.

## Beside batched PostgreSQL

`cargo xtask sweep --runs 3 --peer-workers N` on `65c04b4c`, with PostgreSQL 18.6. We found no record of which number of workers served it best, so each of the older sweep's three candidates had a turn.

**The sweep with 24 workers, the default, left no result.** It was stopped at our limit of 400 s, and its output was lost in a pipe. The host was busiest then.
The one with 12 took 367 s. The one with 48 was stopped after 372 s, in Ledgerline's last run.

| sweep | system | offered | bought | p99 | servers' CPU, µs | bytes | host |
|---|---|--:|--:|--:|--:|--:|--:|
| 12 workers | PostgreSQL | 160,000 | 144,601 | 877 | 70 | 5,569 | 0.1% |
| | Ledgerline | 160,000 | **144,425** | 36 | 116 | 6,213 | 0.0% |
| | PostgreSQL | 114,286 | 103,246 | 16 | 88 | 6,355 | 0.0% |
| | Ledgerline | 224,000 | 201,495 | 4,534 | 99 | 5,460 | 0.2% |
| | PostgreSQL | 137,143 | **124,145** | 26 | 82 | 6,348 | 0.0% |
| | Ledgerline | 192,000 | 173,409 | 152 | 114 | 6,001 | 0.6% |
| 48 workers | PostgreSQL | 160,000 | 144,879 | 1,247 | 99 | 5,261 | 0.6% |
| | Ledgerline | 160,000 | **144,676** | 40 | 123 | 6,215 | 0.1% |
| | PostgreSQL | 114,286 | 103,309 | 619 | 130 | 5,703 | 3.1% |
| | Ledgerline | 224,000 | 201,343 | 3,294 | 93 | 4,929 | 4.4% |
| | PostgreSQL | 81,633 | 73,627 | 59 | 198 | 6,604 | 0.5% |

A rate with a p99 of seconds was not sustained. In the whole sweep the disk synced 3,400 to 3,700 MB/s in large pieces, and each system's best run used under a quarter of that.

This does not show that Ledgerline is ahead. The gap is one step of the search, 24 workers may do better than 12, and the older driver held 144,000.
The aim of twice PostgreSQL's rate is missed, and a purchase costs us about 40% more CPU time.

For comparison, the older sweep's three turns on a noisier machine reached 67,000, 53,000 and 162,000 at any latency for PostgreSQL, and 26,000, 95,000 and 114,000 for `f7c2f21`.

## Not run

We guessed that a sweep would take half as long as it did. That left no time for `hot-section`, `doors-open` and `last-tickets`, the drills of restores, backups and exports, or the carts beside the full peak.
