# A shared disk that falls behind

**Problem.** Some full runs of the peak have a few seconds of slow syncs, which set their p99. **That is not cured.** One cause of bursts in longer runs is removed. Two causes of the slow syncs were [found later](what-slows-a-sync.md).

All runs here are of `brambleway` on 32 cores and one virtual disk, with clean audits.

**What the disk does.** In one run of `d786d35b` with 30 million accounts, the p99 was 886 ms. For five seconds a write took 3 to 35 ms in place of 0.3, while the cluster wrote
only 470 to 630 MB/s. Just afterwards the same disk took 1,275 MB/s at 2 ms. So it was not asked for more: it gave less, [as it has before](disk-bandwidth.md#it-is-new-data-that-is-slow).

## Merges in step

A table that is seldom read merged at 48 layers. Each flush has a random size, but 48 of them add up to nearly the same. By calculation, all 48 replicas of the orders
begin within a few seconds of each other, three minutes into the peak, and rewrite about 20 GB.

**Decision.** A table of 32 MiB or more merges at a number of its own, from 32 to 63, which follows from the hash of its oldest run. That spreads the first merges over two minutes.

To see it sooner, one pair of runs had memtables of 2.5 MiB in place of 16, a million accounts, and 36 s of the peak.

| layers in a merge | p99 bought, ms | the last six seconds' p99 | bytes a checkout |
|---|--:|---|--:|
| 48 | 3,946 | 76, 990, 2,461, 3,989, 4,803, 5,933 | 6,732 |
| 24 to 48 | 511 | 79, 87, 239, 1,003, 832, 337 | 7,670 |

This shows a direction at most. The disk slowed at nearly the same second of both runs, so merges in step are not what slows it. The second run had done more of its merging by then,
without a second above 84 ms, and was recovering at its end. The range that was kept was not timed.

**Why only large tables.** At first every table had its own number. With 32 to 63, one script's tiny table never reached its merge. With 24 to 48, three scripts lost their premise:
in two, a copy that was meant not to fit was installed. Tables so small cause no burst. So only a unit test covers the choice, and the simulator varies the number by `merge_runs`, as before.

## What did not help

With orders of 2 to 16 KB at 24,000 purchases a second, the disk was full at 1.4 GB/s, and 200 to 760 MB/s were being discarded. We took those for segments of logs: a late checkpoint makes a log grow,
each new file is filled with zeros, and the spare ones are then removed. [The patch](a-disk-that-falls-behind.patch) reserves a segment's room without writing it while frames are large, and keeps spare files for 20 s.

The same orders at 17,900 a second, for 7 s, in turns:

| | `fc4a6990` | with the patch |
|---|---|---|
| Bytes a checkout | 59,500, 64,500, 59,700 | 57,600, 62,200, 61,900 |
| Bought: p99, ms | 74, 199, 73 | 102, 172, 179 |
| MB discarded in the first second | 624, 545, 634 | 605, 600, 631 |

It cut the bytes of a short `doors-open.toml` from 5,780 to 5,400. But the waits were no better, and perhaps worse, since a first write to reserved room changes the file's metadata.
So it was not kept. It was not compared on a disk that stays full.

**Wrong guess.** The first second's discards did not change, so they are not spare segments. Whose they are is still not known.

Resting between removals was tried in a small program beside other work, and showed nothing: syncs took 2 to 3 ms at the median while 600 MB went at once, and 1 to 2 with rests or before.
