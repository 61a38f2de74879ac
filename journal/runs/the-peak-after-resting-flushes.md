# The peak after resting flushes

**`62fbd677` carried the rate three times, and missed 50 ms each time. It was slower than `372662da`:** its median was higher in every turn, and its p99 in two of three.
It is the first build with [flushes that rest together](../slow-spells-of-the-host.md#flushes-stand-back-together) to take turns with `372662da`, whose groups are of five.

The command was `ledgerline bench workloads/peak.toml --shape brambleway`, with release builds, on a virtual machine of 32 AMD EPYC cores that ran nothing else.
Each build ran its own generator. `372662da` went first in each turn, with no warm-up run, and no run was discarded. All six passed both audits. Times are in ms, and a pair is a median and a p99.

| | `62fbd677`, first | second | third | `372662da`, first | second | third |
|---|--:|--:|--:|--:|--:|--:|
| The host took, % of the cores during sales | 0.07 | 3.45 | 1.34 | 0.44 | 0.03 | 0.04 |
| Cores' wait for the host, s, with load and audits | 3 | 254 | 37 | 18 | 17 | 2 |
| Bought a second | 81,258 | 81,236 | 81,224 | 81,245 | 81,257 | 81,246 |
| Gave up | 0 | 0 | 0 | 0 | 0 | 0 |
| Median, bought | 36.9 | 78.1 | 63.9 | 22.2 | 12.5 | 15.4 |
| p99, bought | 210 | 1,090 | 1,540 | 595 | 93 | 90 |
| **p99, refused** | **286** | **1,344** | **2,512** | 855 | 153 | 147 |
| p99, reads | 142 | 334 | 563 | 571 | 68 | 62 |
| Best second's p99 | 72 | 115 | 111 | 41 | 37 | 37 |
| Median second's p99 | 91 | 188 | 159 | 76 | 39 | 49 |
| Worst second's p99 | 424 | 3,574 | 5,831 | 1,520 | 250 | 461 |
| Generator late, p99; over 5 flags the run | 1.9 | 10.4 | 7.0 | 5.5 | 1.8 | 1.8 |
| Oldest lock | 200 | 609 | 662 | 1,121 | 127 | 290 |
| Longest turn; in CPU time | 29; 12 | 74; 20 | 98; 27 | 164; 66 | 29; 12 | 29; 13 |
| Elections: timed phase; whole run | 0; 1 | 0; 4 | 0; 2 | 0; 0 | 0; 0 | 0; 0 |
| Servers' CPU, µs a checkout | 213 | 220 | 223 | 205 | 178 | 182 |
| Bytes written for a checkout | 5,660 | 5,687 | 5,635 | 7,409 | 6,793 | 7,142 |
| Cores: coordinators | 9.46 | 9.07 | 9.33 | 7.83 | 7.15 | 7.15 |
| Cores: stores | 9.55 | 10.61 | 10.61 | 10.50 | 8.78 | 9.11 |
| Want a core: coordinators | 4.86 | 5.66 | 5.86 | 7.91 | 3.80 | 4.14 |
| Want a core: stores | 16.55 | 28.90 | 29.00 | 9.85 | 7.63 | 7.86 |
| Servers' memory, GB | 30.7 | 33.6 | 33.1 | 29.1 | 27.0 | 28.2 |
| Logs, MB/s | 383 | 375 | 379 | 412 | 391 | 396 |
| Syncs a second | 10,057 | 7,360 | 8,130 | 3,302 | 3,503 | 3,451 |
| Loading, s | 31 | 41 | 36 | 31 | 23 | 21 |
| `validate` | 6.7, 49 | 10.2, 106 | 10.2, 90 | 6.1, 74 | 4.6, 13 | 4.6, 18 |
| `vote` | 2.3, 11 | 3.6, 82 | 3.8, 115 | 1.7, 27 | 0.9, 5 | 1.2, 6 |
| `timestamp` | 6.7, 82 | 15.4, 147 | 11.3, 213 | 0.0, 31 | 0.0, 2 | 0.0, 2 |
| `decide` | 9.2, 90 | 22.5, 180 | 18.4, 262 | 9.2, 426 | 4.6, 82 | 5.6, 61 |
| `total` | 26.6, 180 | 57.3, 393 | 45.1, 524 | 20.5, 492 | 10.2, 90 | 13.3, 82 |
| `parcel` | 11.3, 90 | 26.6, 164 | 20.5, 213 | – | – | – |
| `sync`, coordinators | 1.3, 16 | 2.0, 33 | 1.8, 31 | 1.5, 57 | 0.9, 20 | 1.2, 20 |
| `sync`, orders | 3.1, 31 | 4.6, 57 | 3.6, 66 | 2.6, 164 | 1.5, 49 | 2.0, 37 |

**What the runs show.** No second of `62fbd677` was within 50 ms, so curing the slow spells would not be enough. By the median run it wrote 21% fewer bytes than `372662da`, and took 21% more CPU time.
Its two worse runs each had six or seven seconds in a row with p99s over a second, a little past the middle. In both, 29 of the stores' threads waited for a core on average.

**What they do not show** is how much of the gap is the host's, which took more from `62fbd677` in the second and third turns. Its quiet first run was still slower than `372662da`'s two quietest.
Nor do they show a gain from resting flushes. `74a915fb` had [p99s of 5,937, 423 and 306](the-rebuilt-commit-path.md#the-whole-peak), and about 200 µs a checkout, but did not take turns with this build.
We did not record whether a third decision group opened, or why there were elections outside the timed phase.
