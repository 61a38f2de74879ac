# Separate machines, after 0.4

## The questions

On one machine 162 processes share a disk and a round trip costs nothing, so it cannot answer these. Twelve coordinators of 4 cores and 42 store machines of 2 are the smallest cluster that has the default layout and carries the peak.

1. How many busy decision groups suit twelve machines, at the peak, beside an archiver and at the ceiling: 3, 6 or 11?
2. What do long ticks, lending, a spared catalog and the core thread's priority each gain there? What does a follower's thread do?
3. What would removing parcels cost there?
4. After the changes, in turns with 0.4 on the same machines: the peak, with own ids and beside an archiver. Does anybody give up after a stoppage of 5.5 s, or after a power cut?

Every cluster below had `init`'s defaults, three zones, TLS, fifty shards and three generators of 8 cores. The machines are virtual, on crowded hosts, and their network is tunnels that run on their own cores.
Each cluster got other hosts, whose processors differ by up to a factor of two, so **only figures of one cluster can be compared.** Waits are in ms.

## How many groups

These runs were not audited. They had `ac48ea78` with [switches](../long-ticks-on-separate-machines-switches.patch), without LTO, and a million accounts. The hosts were slow: the coordinators' bare round trips were 4 to 7, and three of them lost over a quarter of their cores.

A cluster of eleven groups had its ids confined to the first few, for three turns of 3 to 5 s each. A cell is the median of those seconds' medians.

| busy groups | 3 | 6 | 11 |
|---|--:|--:|--:|
| The peak | 846, at 62,000 commits a second | 163 | 198 |
| The same, without parcels | 440, at 60,000 | 212 | 276 |
| The peak in a calmer run, with no turn of three | | 133 | 144 |
| Beside an archiver | | 142 | 180 |

Four groups had 153 in a run in which six had 126, and eight had 151 beside the archiver. In the first two rows each turn of three left a backlog to the next.
Then a new cluster of each size had one ladder, with `--own-ids` and 4 s at each rate:

| new buyers a second | 10,000 | 40,000 | 83,000 | 105,000 | 130,000 | 160,000 |
|---|--:|--:|--:|--:|--:|--:|
| Six groups: median | 78 | 131 | 174, 192 | 259 | 618 | 403 |
| Commits a second | 10,000 | 40,000 | 78,000 | 94,000 | 100,000 | 132,000 |
| Eleven: median | 78 | 124 | 196, 173 | 231 | 432 | 353 |
| Commits a second | 10,000 | 40,000 | 79,000 | 94,000 | 100,000 | 110,000 |

**Three leaders cannot carry the peak there, and six are no worse than eleven at any rate,** with half of the syncs. On quicker machines eleven may reach a higher ceiling: that was not measured.
From the peak's rate up, thousands gave up in most of those runs, with no fault. With `343e2fca`'s admission one did in each of two runs of three minutes, on other hosts.

Without parcels the logs wrote 720 MB/s in place of 450. That cost a third in the run above, nothing in the calmer one, and 4% of the median and 10% of the p99 in [the most careful trial](../long-ticks-on-separate-machines.md#the-trials).
