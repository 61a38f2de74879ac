# Many groups on one disk

**Problem.** An application's own ids keep all eleven decision groups busy. On one machine, 292,000 buyers gave up at 0.6 of the peak, and 509,000 at 0.85.
With two changes none did, and two at the whole peak. **The waits are still several times those of steered ids.**

We had blamed the cores. But the coordinators' threads were under half busy, and at 0.6 the collapse was in the first 18 seconds.

## A beginning for each group

No parcel was made until one group had logged 64 MiB, so that a new cluster's change feed can be read from its beginning. Until then twelve members log every body, and their trails write it again.
Two groups are past that in a warm-up. Eleven take about a million checkouts (calculated), at up to 800 MB/s.

**Decision.** The beginning also ends once the groups together have logged 128 MiB, which is what two had. So where ids are spread, a first reader of the feed finds a fifth as much kept for it.

## Ticks that follow the syncs

A tick of each group is four syncs on each of twelve members, so one tick of all is over 500. This disk makes about 15,000 a second. With short ticks every log wrote all the time, a sync took 10 ms, and a commit waits for six in a row.

**Decision.** Where coordinators share a machine and five groups are busy, a tick lasts ten of the leader's syncs, and at most eight times as long as it would have. Longer ticks make the syncs quicker, so that settles by itself.
Separate machines are as before. The ten is fitted to this one disk.

## The runs

`peak.toml --shape brambleway --own-ids --accounts 1000000 --time-scale 0.6`, on 32 quiet cores, with [switches](many-groups-on-one-disk-switches.patch). Each row is one run, and **only the bold one was audited**. It passed. Waits are in ms.

| share of the peak | | gave up | median | p99, winners and losers | a usual second's median and p99 | sync | servers' CPU, µs |
|--:|---|--:|--:|--:|--:|--:|--:|
| 0.6 | Only the ticks | 459,800 | 334 | | | 13.3 | 300 |
| 0.6 | Only the beginning | 0 | 154 | 371, 455 | 150, 390 | 10.2 | 400 |
| **0.6** | **Both** | **0** | **68** | **507, 586** | **65, 250** | **3.8** | **312** |
| 0.6 | Both, with the ticks' rules in turn | 0 | 92 | 855, 928 | | 5.1 | 360 |
| 0.85 | The same | 0 | 82 | 504, 592 | | 4.6 | 253 |
| 1 | Both | 2 | 177 | 2,345, 2,723 | 180, 570 | 7.2 | 250 |

The first change ends the collapse, and the second halves the median. **It has not been shown to help a whole run's p99:** that follows the disk's slow spells, and the run without it had a lower one.
Reads go with the waves, so their median rose from 27 to 61. A commit that must begin again also waits for whole ticks.

| the rule, for 3 s at a time, outside spells | medians at 0.6 | at 0.85 |
|---|---|---|
| Six syncs | 95, 96, 137 | 83, 89, 100, 168 |
| Ten | 69, 79 | 66, 74 |
| Sixteen | 63, 69, 71, 96 | 62, 63, 64, 70 |

Sixteen may be a little better. Ten was kept because the whole runs had it.

**Not measured.** In a slow spell, clients with steered ids also spread over five groups. They then get these ticks, until two seconds after that ends.
The cure for the rest is still one log for each node.
