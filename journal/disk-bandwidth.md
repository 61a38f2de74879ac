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

## It is new data that is slow

Full runs still went bad after some tens of seconds. A program that overwrote 2 GB at 850 MB/s kept that up for all
of 75 s. Writing new files at that rate, it slowed after 16 GB, and fell to 400 MB/s after 38. So the logs, which
are overwritten, are nearly free, and what counts is what stays. Loading 30 million accounts uses up much of that
allowance before the timed part begins.

We had meant to keep large values in the shard's log, to write an order's body six times instead of nine. By this
test it would have gained nothing, since the log would then be new data. It was not built.

| after a full run | payments' runs | orders' runs | all, GB | stores' cores | an audit, s |
|---|--:|--:|--:|--:|--:|
| LZ4 (`cd89761`) | 9.6 | 9.4 | 24.6 | 12.5 | 33 |
| Zstandard, and filters of the exact size (two runs) | 6.8 | 7.5 | 18.6 | 12.6, 13.9 | about 60, from the runs' length |
| the same, but LZ4 for a table that is read often (three runs; kept) | | | 19.5 to 20.2 | 12.6 to 12.8 | 37 to 47 |

Tables of large values are also merged less eagerly now. Part of the gain is the benchmark's: its orders are
random text with six bits to a byte. **It is not a cure.** The disk still slowed in one final run of three, though
the p99 was then 197 ms, against 591 in the run before it. And the compression uses up the CPU that
[cheaper reads](reads-without-a-confirmation.md) saved.

**What is left.** A disk of their own would take the decision groups out of the queue.
