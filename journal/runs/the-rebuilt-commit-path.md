# The rebuilt commit path

## Each change by itself

`workloads/peak.toml --shape brambleway --accounts 3000000 --time-scale 0.35`, on 32 cores that ran nothing else. Five builds took turns, three times.
The baseline is `656cf2a7`, which already has eleven groups, compact heads and lent followers. Each other build adds one set of changes, as it stood shortly before it landed.
Cells are the median, and the p99s of winners and losers, in ms. A star marks a run from which the host took 4 to 9% of the cores, and in which the disk was slow too.

| | first | second | third | KB a checkout | servers' µs |
|---|--:|--:|--:|--:|--:|
| Baseline | 51, 167, 234 | 81, 3,370, 3,663 | 543,024 gave up* | 10.8 | 233, 228 |
| [Fewer rounds](../fewer-waits-in-a-row.md) | 32, 59, 91 | 34, 76, 109 | 276,320 gave up* | 10.5 | 206, 207 |
| [Value logs](../values-written-once.md) | 39, 117, 173 | 43, 116, 166 | 138, 4,781, 5,105* | 9.1, 9.7 | 206, 224 |
| [Parcels](../fewer-bytes-in-the-decision-logs.md) | 37, 81, 112 | 35, 110, 142 | 229,874 gave up* | 6.6, 6.7 | 210, 211 |
| All three, and [the leader's helpers](../what-a-leader-still-costs.md) | 38, 137, 186 | 66,226 gave up* | 99, 4,258, 4,384* | 5.5 | 205 |

Each shortened the waits in both quiet rounds, and only the bytes add up. Together they had one quiet run, which was no better than any alone.

**One audit failed**: the baseline's third, whose syncs had a p99 of 393 to 590 ms. The script kept only the verdict, so **we do not know which rule it broke**.
Its oldest lock in the timed phase was 3.2 s, and the audit also fails on one of 5 s after it, so that is likely but unproven. The other fourteen were clean.

## The whole peak

`ledgerline bench workloads/peak.toml --shape brambleway`, with release builds, on a virtual machine of 32 AMD EPYC cores that ran nothing else. `372662da`, whose groups are of five, and `74a915fb` took turns in that order, with no run discarded.
All six runs passed both audits. Times are in ms, and a pair is a median and a p99.

| | `74a915fb`, first | second | third | `372662da`, first | second | third |
|---|--:|--:|--:|--:|--:|--:|
| The host took | 5% | under 1% | under 1% | 48% | 11% | under 1% |
| Bought, thousands a second | 81.1 | 81.3 | 81.2 | 39.7 | 79.9 | 81.2 |
| Gave up | 31 | 0 | 0 | 2,660,303 | 77,806 | 0 |
| Median, bought | 58 | 35 | 28 | infinite | 469 | 26 |
| p99, bought | 5,233 | 332 | 242 | infinite | infinite | 1,281 |
| p99, reads | 1,114 | 203 | 146 | infinite | 4,010 | 588 |
| Servers' CPU, µs a checkout | 202 | 198 | 199 | 181 | 202 | 192 |
| Bytes written for a checkout | 5,300 | 5,400 | 5,400 | 4,300 | 7,500 | 7,500 |
| p99, the worse of winners' and losers' | 5,937 | 423 | 306 | infinite | infinite | 1,567 |
| Worst second's p99 | 7,852 | 564 | 482 | infinite | infinite | 2,560 |
| Generator late, p99 | 58.3 | 2.0 | 1.9 | 3,046 | 86.4 | 5.6 |
| Oldest lock | 860 | 348 | 250 | 2,447 | 1,823 | 806 |
| Longest turn; in CPU time | 328; 29 | 45; 12 | 25; 10 | 786; 106 | 262; 82 | 106; 25 |
| Elections, with handovers | 2 | 0 | 0 | 0 | 9 | 0 |
| Cores: coordinators | 8.97 | 9.14 | 9.42 | 5.70 | 7.07 | 7.21 |
| Cores: stores | 9.11 | 8.53 | 8.36 | 9.73 | 10.96 | 10.00 |
| Cores: generator | 2.18 | 1.92 | 1.87 | 2.49 | 2.47 | 1.95 |
| Cores: busiest node | 1.73 | 1.94 | 1.97 | 0.57 | 0.71 | 1.21 |
| Want a core: coordinators | 6.81 | 4.85 | 4.60 | 27.01 | 10.53 | 5.03 |
| Want a core: stores | 21.23 | 12.52 | 11.51 | 70.13 | 27.68 | 9.48 |
| Servers' memory, GB | 29.2 | 27.9 | 27.4 | 33.7 | 38.8 | 33.1 |
| Logs, MB/s | 375 | 383 | 387 | 221 | 434 | 408 |
| Syncs a second | 8,451 | 9,952 | 11,379 | 1,386 | 1,841 | 2,843 |
| Checkpoints | 1,590 | 1,644 | 1,634 | 590 | 1,207 | 1,471 |

The coordinators' steps, as they measured them. The stores' steps were not kept, and a dash marks a step that the kept output lacks.

| | `74a915fb`, first | second | third | `372662da`, first | second | third |
|---|--:|--:|--:|--:|--:|--:|
| `validate` | 9.2, 90.1 | 6.7, 61.4 | 6.1, 30.7 | 26.6, 393.2 | 11.3, 327.7 | 5.1, 57.3 |
| `vote` | 2.6, 45.1 | 1.9, 12.3 | 1.7, 9.2 | 26.6, 589.8 | 4.6, 180.2 | 1.5, 16.4 |
| `timestamp` | 12.3, 245.8 | 6.7, 147.5 | 5.1, 98.3 | 0.0, 147.5 | 0.0, 36.9 | 0.0, 10.2 |
| `decide` | 16.4, 327.7 | 8.2, 131.1 | 6.1, 98.3 | 147.5, 1703.9 | 131.1, 1048.6 | 15.4, 524.3 |
| `total` | 45.1, 589.8 | 24.6, 262.1 | 20.5, 196.6 | 294.9, 1966.1 | 213.0, 1179.6 | 22.5, 589.8 |
| `undo` | 13.3, 49.2 | 10.2, 30.7 | 10.2, 20.5 | 24.6, 131.1 | 12.3, 49.2 | 7.7, 36.9 |
| `wave` | 5.1, 53.2 | 4.6, 13.3 | 4.1, 10.2 | – | – | – |
| `parcel` | 20.5, 294.9 | 11.3, 147.5 | 9.2, 98.3 | – | – | – |
| `entry` | 0.0, 180.2 | 0.0, 61.4 | 0.0, 41.0 | – | – | – |
| `replicate` | 14.3, 180.2 | 7.2, 73.7 | 5.6, 65.5 | – | – | – |
| `tally` | 13.3, 196.6 | 8.2, 65.5 | 6.7, 57.3 | – | – | – |
| `sync` | 1.8, 41.0 | 1.3, 20.5 | 1.2, 13.3 | 13.3, 360.4 | 6.1, 327.7 | 1.9, 114.7 |
| `read` | – | – | – | 163.8, 1572.9 | 61.4, 1179.6 | 8.2, 491.5 |

**What the runs show.** `74a915fb` carried the rate three times, which `4c833703` [never did](#the-build-before), though the two did not take turns. It missed 50 ms each time, and 31 requests gave up in its first run.
Only the third turn was quiet for both builds. There `74a915fb` had a fifth of the p99 and wrote 28% fewer bytes, but had a higher median (28.1 against 25.6), 4% more CPU time and four times the syncs.
In `74a915fb`'s two quiet runs, `timestamp`, `parcel` and `decide` had the longest tails of the steps kept, with p99s of 98 to 148 ms, against 13 and 21 for the coordinators' syncs.

**What they do not show** is why those tails are long, or whether the host's 5% explains the first run. `372662da` also had a far worse quiet run here than in the table below, and we do not know why.

## The build before

`4c833703` **carried the peak only when shortened, and missed the latency even then.** The machine had 32 cores and one disk, and latencies are in ms.
The coordinators and the stores each [filled their twelve cores](../heads-apart-from-bodies.md), and the logs alone wrote over 700 MB/s to the one disk. These runs took turns, and were shortened with `--accounts 3000000 --time-scale 0.4`. The host took 5% of the cores in `4c833703`'s first.

| | `4c833703` | `c05bddb9`, whose coordinators get nine cores |
|---|--:|--:|
| Bought, thousands a second | 81.2, 81.2, 81.3 | 75.4, 79.6, 81.1 |
| Gave up | 0 | 140,251, 27,261, 2 |
| Median | 100, 77, 55 | 359, 800, 357 |
| p99, bought | 349, 427, 204 | infinite, infinite, 1,408 |
| p99, refused | 521, 651, 299 | infinite, infinite, 2,916 |
| Servers' CPU, µs a checkout | 216, 235, 237 | 201, 187, 193 |
| Bytes written for a checkout | 10,900, 10,900, 11,400 | 10,900, 11,100, 11,300 |

These took turns on the whole peak. The host took 1 to 2% of the cores in each of `4c833703`'s runs, and 3% in the other's first. The generator ran late in those four.

| | `4c833703` | `372662da`, with groups of five |
|---|--:|--:|
| Bought, thousands a second | 71.9, 71.1, 66.0 | 81.2, 81.2, 81.2 |
| Gave up | 547,260, 601,761, 931,502 | 0 |
| Median | 347, 412, 401 | 51, 15, 15 |
| p99, bought | infinite | 1,570, 58, 263 |
| p99, refused | infinite | 2,174, 89, 401 |
| Servers' CPU, µs a checkout | 231, 220, 210 | 218, 191, 189 |
| Logs, MB/s | 617, 624, 612 | 411, 391, 397 |
