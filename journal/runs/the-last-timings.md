# The last timings

**`945169bc` missed 50 ms in all three whole peaks, and 409,936 buyers gave up in the one in which the host was busy.**

Every run had release builds and a virtual machine of 32 AMD EPYC cores that ran nothing else. Each section had a fresh machine. There were no warm-up runs, and no run was discarded.
Times are in ms, and a pair for a step is a median and a p99. "The cores' wait" is the time for which the host kept them waiting over the whole run, load and audits included.

## The whole peak

`ledgerline bench workloads/peak.toml --shape brambleway`. Each build ran its own generator, and `372662da` went first in each turn.

| | `945169bc`, first | second | third | `372662da`, first | second | third |
|---|--:|--:|--:|--:|--:|--:|
| The host took, % | 0.07 | 5.67 | 0.04 | 8.32 | 6.54 | 5.84 |
| The cores' wait, s | 11 | 217 | 2 | 328 | 235 | 174 |
| Audits | passed | passed | passed | passed | **failed** | passed |
| Bought a second | 81,252 | 74,518 | 81,169 | 81,234 | 69,947 | 75,562 |
| Gave up | 0 | 409,936 | 0 | 0 | 690,608 | 328,673 |
| Median | 33 | 201 | 48 | 32 | 504 | 503 |
| p99, bought | 179 | infinite | 978 | 186 | infinite | infinite |
| **p99, refused** | **220** | **infinite** | **1,165** | 249 | infinite | infinite |
| p99, reads | 103 | 763 | 313 | 141 | 6,203 | 1,427 |
| Best second's p99 | 75 | 106 | 77 | 63 | 77 | 175 |
| Median second's | 84 | 685 | 124 | 95 | infinite | 8,883 |
| Worst second's | 391 | infinite | 2,898 | 437 | infinite | infinite |
| Generator late, p99 | 1.9 | 32 | 2.9 | 3.8 | 50 | 83 |
| Oldest lock | 211 | 1,475 | 577 | 178 | 6,750 | 3,065 |
| Elections: timed phase; whole run | 0; 0 | 0; 0 | 0; 3 | 0; 0 | 34; 34 | 13; 23 |
| Decision groups that grew beyond an idle one's size | 2 | 5 | 5 | 3 | 5 | 5 |
| Servers' CPU, µs a checkout | 204 | 209 | 217 | 195 | 210 | 205 |
| Bytes written for a checkout | 5,462 | 5,127 | 5,656 | 6,633 | 7,046 | 7,176 |
| Servers' memory, GB | 27.9 | 32.4 | 31.3 | 27.5 | 41.4 | 41.1 |
| Want a core: coordinators; stores | 4.8; 12.5 | 7.1; 30.4 | 5.8; 18.5 | 6.0; 12.3 | 9.5; 22.7 | 9.4; 23.1 |
| `validate` | 6.7, 29 | 13, 164 | 7.2, 57 | 7.7, 41 | 11, 360 | 11, 360 |
| `timestamp` | 6.1, 61 | 31, 295 | 10, 197 | 0, 10 | 0, 29 | 0, 23 |
| `decide` | 7.2, 74 | 45, 655 | 12, 213 | 14, 106 | 82, 3,408 | 180, 1,049 |
| `sync`, coordinators | 1.4, 12 | 3.3, 53 | 2.0, 25 | 2.6, 25 | 5.1, 524 | 16, 426 |
| `sync`, orders | 2.8, 29 | 8.2, 98 | 4.1, 74 | 3.3, 41 | 16, 1,311 | 41, 590 |

The failed audit broke only the rule that no lock is older than 5 s.

**These runs do not rank the builds.** The host was busy in all three of `372662da`'s, and in one of `945169bc`'s. [On a quiet host](the-peak-after-resting-flushes.md) the older build had less than half the median.
Nor do they show a gain over `62fbd677`, whose 286, 1,344 and 2,512 came from another machine. The third run shows that a quiet processor is not enough: it had two spells with p99s over 2 s.

## Did the failures' and explanations' work slow the peak?

No. `peak.toml --shape brambleway --accounts 3000000 --time-scale 0.5`, with the older build first in each turn. Every audit passed, nobody gave up, and two decision groups were used in each run.

| | `710a353a` | `fbcdbcc8` |
|---|--:|--:|
| The host took, % | 0.13, 0.13, 0.06 | 0.76, 0.36, 0.07 |
| The cores' wait, s | 1.8, 1.8, 1.1 | 9.2, 4.9, 1.1 |
| Median | 31, 31, 29 | 49, 34, 31 |
| p99, bought | 52, 50, 51 | 88, 82, 105 |
| p99, refused | 84, 84, 81 | 135, 113, 114 |
| p99, reads | 42, 42, 39 | 73, 53, 45 |
| Servers' CPU, µs a checkout | 201, 204, 201 | 218, 205, 203 |
| Bytes written for a checkout | 5,313, 5,305, 5,357 | 5,291, 5,306, 5,312 |
| Medians of `validate`; `timestamp`; `decide`, last turn | 6.1; 5.1; 6.1 | 6.7; 5.6; 6.7 |

The 99 commits between them include the explanations. Together they cost no CPU time that shows, but another's gain could hide the explanations' cost, and those were not timed alone.

## Claims, SQL and slow disks, on `9424c5dd`

Claims had `brambleway` and a million accounts. Every audit passed, and nobody gave up.

| | first turn | second | third |
|---|--:|--:|--:|
| The cores' wait over the turn, s | 139 | 1.6 | 1.2 |
| One block, 30,000 a second for 12 s: the host took, % | 13.9 | 0.15 | 0.10 |
| Its median; p99 | 40; 659 | 21; 72 | 21; 101 |
| 5,000 racers for 100 seats: the host took, % | 1.9 | 0.01 | 0.01 |
| Their p99: winners; losers | 34; 85 | 22; 34 | 24; 38 |
| `ordinary-failures.py --only "80 ms"`: first sale, against 5 s | **none in 8 s** | **5.8 s** | **5.3 s** |

So [that recovery](../bugs/dead-machine-slows-a-recovery.md) misses its five seconds on a quiet machine too. All ids agreed.

`testing/skip-locked.py --seconds 5` ran once, with PostgreSQL 15. The cores waited 7 s.

| | bought a second, with 16 connections; 200 | p99 | not adjacent | 5,000 racers, s |
|---|--:|--:|--:|--:|
| Any four | 4,879; 1,052 | 9; 3,015 | 17%; 15% | 0.09; 0.14 |
| Fixed fours | 8,495; 1,861 | 4; 861 | none | 0.12; 0.17 |
| One lock | 1,437; 1,010 | 16; 505 | none | 0.81; 1.50 |

`testing/drills/postgres.py rates` ran once, and gives the median and the worst of its three rounds. The cores waited 132 s in its 115, so **this was not the quiet run that we wanted.**

| commits a second | one caller | 32 callers | 8 callers, one hot row |
|---|--:|--:|--:|
| PostgreSQL, plain commit | 1,271, 1,268 | 8,031, 4,386 | 1,389, 874 |
| PostgreSQL, two-phase | 829, 773 | 5,047, 3,521 | 618, 444 |
| Ledgerline alone | 196, 140 | 2,173, 1,025 | 962, 735 |
| Both | 137, 78 | 1,214, 920 | 143, 129 |

## Without five coordinators, for longer, and beside PostgreSQL

These are single runs of `945169bc`, on one machine. **The host was very busy in the first two, so neither shows that its goal is met.** There was no time to repeat them.

| `peak.toml` on `brambleway` | coordinators 0 to 4 killed at the start, `--accounts 3000000 --time-scale 0.5` | `--time-scale 3` |
|---|--:|--:|
| The host took, %; the cores' wait, s | 34; 753 | 18; 1,477 |
| Audits | passed | skipped by a patch, to save time |
| Bought a second | 43,376 | 77,166 |
| Gave up | 1,159,917 | 721,576 |
| Median | 2,662 | 296 |
| Generator late, p99 | 159 | 37 |
| Oldest lock | 1,688 | 737 |

In the longer run the servers' memory, every 30 s from the launch, was 21, 26, 32, 34, 34, 33, 33, 35 and 34 GB. The disk filled by 13 GB a minute, the generator's record included, so ten minutes would not fit in the 77 that were free.

`cargo xtask sweep --runs 3 --peer-workers 12`, with PostgreSQL 15, was stopped at our limit of 370 s, after two runs of each system. Those passed their audits. The cores waited 11 s. Three sweeps were wanted.

| | offered | bought | p99 | servers' CPU, µs | bytes | the host took, % |
|---|--:|--:|--:|--:|--:|--:|
| PostgreSQL | 160,000 | 144,632 | 58.2 | 71 | 6,098 | 0.01 |
| Ledgerline | 160,000 | 144,476 | 73.3 | 122 | 4,671 | 0.13 |
| PostgreSQL | 114,286 | 103,220 | 22.5 | 93 | 6,382 | 0.03 |
| Ledgerline | 114,286 | 103,135 | 49.7 | 157 | 5,131 | 0.59 |

`65c04b4c` had [36 and 40 ms at the higher rate](one-machine-after-pacing.md), on another machine.

`hot-section`, `doors-open`, `last-tickets` and `--secure` were not run.

## Trials

These had switches, and their own pages say what came of them. Only the claims' runs and the last with own ids were audited.

| trial | runs, in order | the cores' wait, s |
|---|---|---|
| The losers' path, 3 million accounts | Losers' p99: 699,153 gave up; 358; 122; 179 | 473; 32; 5; 5 |
| Own ids, in that trial, at 0.6 and 0.85 of the peak | 292,247 and 508,610 gave up | 3; 3 |
| [Flushes](../flushes-that-fall-behind.md), the whole peak | Losers' p99: 1,012,358 gave up; 4,922; 1,422; 408; 7,259, and 605 gave up; 399 | 229; 338; 7; 3; 21; 5 |
| [One block's tail](../best-available-beside-postgres.md#where-one-blocks-tail-comes-from) | p99: 97; 169; 79; 57 | 1; 1; 1; 2 |
| [Own ids](../many-groups-on-one-disk.md) | Losers' p99: 928; 455; 2,723, and 2 gave up; 592; 459,800 gave up; 586 | 15; 22; 13; 3; 16; 8 |
