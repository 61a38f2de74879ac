# The pacing of syncs, compared

162 processes share one disk, which gives about 25,000 syncs a second. [Pacing](sync-pacing.md)
spends fewer in two ways: a leader rests between entries, and only one follower gets each entry at
once. Is each worth having?

In commit `f25c775`, `LEDGERLINE_TRIAL` turns them off: `no-rest`, `both-followers`, or `no-pacing`
for both and the rest between a node's turns as well. We ran `peak.toml` on `brambleway` with
`--accounts 1000000 --time-scale 0.15`, in turns, on [the usual machine](runs/benchmarks.md).
All audits passed. Cells have the runs in order, and times are in ms.

At half the rate, 40,600 bought a second. The three rounds had 6, 185 and 25 s of host wait.

| | p50 | p99 bought | p99 refused | thousand syncs/s | cores |
|---|--:|--:|--:|--:|--:|
| paced | 24, 29, 25 | 51, 76, 47 | 48, 92, 49 | 14, 11, 13 | 13.8 to 14.4 |
| no rest | 25, 26, 25 | 36, 36, 40 | 49, 50, 51 | 22, 21, 21 | 15.5 to 15.8 |
| both followers | 24, 25, 27 | 49, 56, 65 | 52, 57, 61 | 18, 18, 17 | 14.7 to 15.5 |
| no pacing | 32, 72, 39 | 50, 148, 73 | 62, 180, 85 | 24, 13, 19 | 17.6 to 19.8 |

At the full rate, 81,200 a second, with 11 s of host wait in all. Time ran out before a third paced run.

| | p50 | p99 bought | p99 refused | generator late, p99 | thousand syncs/s | cores |
|---|--:|--:|--:|--:|--:|--:|
| paced | 28, 29 | 85, 92 | 80, 111 | 24, 20 | 12 | 20.2 to 20.5 |
| no rest | 32, 32, 33 | 85, 80, 78 | 86, 88, 78 | 2, 2, 2 | 16 to 17 | 21.6 to 21.9 |

Some pacing is clearly better than none, and one eager follower saves a quarter of the syncs.

**The rest between entries did not win as we expected.** It saves a third of the syncs, about
1.5 cores and, at the full rate, 4 ms of the median. But without it the winners' p99 was better in
every run at half the rate, and no worse at the full rate. These figures came too late to act on,
and the rest has been retuned since this commit. Trying the current code without it is the next
experiment.
