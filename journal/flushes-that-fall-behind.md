# Flushes that fall behind

**Problem.** Some whole peaks had [six or seven seconds in a row](runs/the-peak-after-resting-flushes.md) with p99s over a second, while 29 of the stores' threads waited for a core.
Two small changes remove one cause. **The goal of 50 ms is still missed, and so is that of writing under 440 MB/s:** no change to the bytes was kept.

## How it was measured

[The patch](flushes-that-fall-behind-switches.patch) to `710a353a` has the switches, and `trial/run.py`, which prints each kind of thread's bytes, CPU time and waits for every three seconds.
The runs are of the whole of `peak.toml` on `brambleway`, on a guest of 32 cores that ran nothing else, in this order. **None was audited.** Waits are in ms.

| flushes of shards | the host took, % | median | p99, winners and losers | gave up | flushes under way | begun again as urgent | begun as urgent | stores' background threads that wait for a core, at most |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Rest together, as before | 4 to 11 | 379 | Infinite | 1,012,358 | 63 to 151 | 11 | 57 | 57 |
| **As kept**, and tight runs | 6 to 19 | 145 | 4,292, 4,922 | 0 | 14 to 81 | 0 | 6 | 19 |
| Each rests by itself | 0 to 1 | 56 | 1,193, 1,422 | 0 | 2 to 43 | 0 | 0 | 12 |
| As before, under a profiler | About 0 | 33 | 322, 408 | 0 | Not printed | | | |
| As before | 0 to 2 | 187 | 6,732, 7,259 | 605 | 82 to 148 | 22 | 52 | 29 |
| **As kept**, tight runs, and four times the patience for a parcel | 0 | 36 | 310, 399 | 0 | 1 to 49 | 0 | 0 | 5 |

Six runs with different spells cannot rank the p99s: the old rule also had one of the two best. The counts do differ plainly. No run had exactly what was kept, and the two changes were not timed apart.

## What went wrong

[Flushes that rest together](slow-spells-of-the-host.md#flushes-stand-back-together) share one writer, which must pass a piece every 5 ms to keep up. In the fifth run it rested 3 to 6 ms a piece on average even in the best seconds, and up to 66 in a spell.
So a backlog that one spell had left was still there when the next began, and most of the 150 replicas had a flush under way throughout. Tables then reached the limits at which a flush turns urgent, and takes cores from the leaders.

Orders' flushes waited too, though they write only keys. A late one lets the next segment outgrow its bound, and one that begins again drops its value log, so the values are written twice. Their runs took up to 50 MB/s, where 9 is usual.

## Decision

- **A flush rests with the others for 4 to 12 s, drawn at random, and then only by itself.** That covers most spells. The range is guessed, from the 10 s in which a table of payments fills at the peak.
- **A flush onto a value log rests only by itself.** Orders' runs stayed at 6 to 10 MB/s in both runs.

The runner-up is to let every flush rest by itself, which is simpler and had the least backlog. But in its spells payments and seats still wrote 24 to 60 MB/s, against 12 to 31 in the last run, whose tight runs take off a quarter.

## Fewer bytes: what lost

Real entries and blocks of a smaller shape, at the peak's rate for each shard, were packed again. Figures are shares of the raw size.

| | as now | Zstandard 1 | 3 | 7 | other |
|---|--:|--:|--:|--:|---|
| Heads | 0.849 | 0.849 | 0.850 | 0.847 | |
| Orders' entries, in chunks of 8 KiB | 0.741 | 0.743 | 0.741 | 0.738 | 0.736 in chunks of 16 or 32 KiB |
| Payments' entries | 0.308 | 0.308 | 0.295 | 0.277 | 0.304 if sorted by key |
| Seats' entries | 0.149 | 0.149 | 0.148 | 0.138 | 0.128 if sorted |
| Outcomes' blocks | 0.569 | 0.376 | 0.382 | 0.374 | 0.366 in blocks of 16 KiB |
| Payments' blocks | 0.484 | 0.353 | 0.344 | 0.337 | 0.326 |
| Seats' blocks | 0.252 | 0.146 | 0.141 | 0.133 | 0.128 |

Level 7 takes three to six times as long as level 1. So the logs have about 3 MB/s to give cheaply (calculated), and only the runs were tried. Bytes are from two pairs of runs on the smaller shape, and CPU time from the fourth and sixth above.

| change | bytes a checkout | CPU, µs | why not |
|---|--:|--:|---|
| Zstandard for followers' runs of outcomes ([patch](flushes-that-fall-behind-tight-outcomes.patch)) | −134, −141 with `--own-ids` | +2.5, on the coordinators | That is 2% of the bytes for 2% of the scarcer cores, and under [the price of 75 bytes](packing.md#what-each-coder-gives). Take it where disk space matters more: those runs shrink by 30%. |
| The same for payments and seats | −155, −184 | +3.4 | The same, and a new leader's cold balances are slower to unpack. |
| Commits wait four times as long for the tenth member | None | | A wrong guess: we thought that late parcels had bodies logged twice in a spell. On a quiet host 83 to 91% of their bytes were named in every three seconds, and 91% is all but the refused. |
| A seal of one sector | | | Not built. A host's cache, and many disks, would still write the page. |

Both kinds of tight run together give about 25 MB/s of the 70 that are wanted. The rest needs another format.

**The stores' profile is flat.** In the fourth run their cores were a third idle. Apart from the kernel's wake-ups, the largest parts were copying memory, 2.1%, the allocator, 1.6, and LZ4, 1.1.
The profile `whole` was not timed again.

## What is left

- **In every spell with a p99 over 600, where we counted them, the busy decision groups went from two to four or five,** and each adds twelve logs to sync on the disk that is already behind. Which causes which is not shown.
- **Payments' merges wrote 10 to 40 MB/s in spells,** and up to 96 after them. The load leaves that work, and in the best run it lasted 20 s into the peak. Merges rest only by themselves.
