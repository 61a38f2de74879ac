# The disk's bandwidth

**Problem.** With [one forced write](one-forced-write.md) the median was 13 ms, but a full run had a p99 of
315 ms, all of it from about twelve seconds in which deciding took up to 150 ms.

**How we knew.** The cluster wrote 800 MB/s, and in the bad seconds 57 to 70 requests were queued at the
disk. A program that only wrote got 900 to 1,000 MB/s at most. Writing a steady 800, its small syncs took
1 ms, until the disk fell to 230 MB/s by itself and they took 130.

**What was done.** Single runs, so directions only.

| change | before | after |
|---|--:|--:|
| LZ4 on log entries and table blocks, and no feeds in checkpoints: logs, MB/s | 490 | 372 |
| the same, all writes | about 800 | about 600 |
| Only decision groups fill segments with zeros: p99 of the first timed seconds of a short run, ms | 172 to 266 | at most 60 |

- *Checkpoints without feeds.* A decision group's checkpoint held its feeds, by our estimate 3 MB, in one
  frame of the log. When shards lagged it grew, and so slowed the disk further. Now it waits until the shards
  have logged those commits, and leaves them out.
- *Flushes yield.* A table's writer rests for ten times what a write takes beyond 2 ms. This went in with the
  compression, and was not measured alone.
- *No huge pages.* Their first touch stalled a node for about 7 ms, 280 times a second across the cluster.
  Without them memory fell by 3.4 GB, and the p99 on a quiet host was the same.

**Wrong guess.** That what was left was CPU. We tried six ways of sharing the cores before looking at the
disk's queue.

**What is left.** One full run of three still had 35 bad seconds. An order's body is written nine times:
three decision logs, three shard logs and three tables. Keeping large values in the shard's log would save
three, and a disk of their own would take the decision groups out of the queue.
