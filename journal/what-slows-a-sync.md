# What slows a sync

**Problem.** Every bad run of the peak had slow syncs, [for no known reason](a-disk-that-falls-behind.md). A program without Ledgerline shows two causes, and our writers made the first worse.
Both now have a remedy, but **no gain is shown at the full peak**, because the only runs on 32 cores had a starved host. **The bytes that a checkout writes were not cut.** Waits are in ms.

## The disk by itself

Four writers filled files of 16 MiB, beside one that synced 32 KiB every few ms. `testing/disk.py` is a tidied form of that program. These are single runs on an idle guest of 32 cores,
whose ext4 has no journal and discards at once.

| the writers | MB/s | the sync's median | its p99 |
|---|--:|--:|--:|
| Overwrite 2 GB at full speed, for 30 s | 1,020 to 1,330 | 2 | 7 to 12 |
| Overwrite 2 GB at a set rate | 400 | 0.4 | 3 to 10 |
| Write new files and keep them: the first 15 GB | 1,000 | 1 to 2 | 2 to 9 |
| **The next 30 s** | **290 to 470** | **4 to 10** | 10 to 42 |
| The last 2 s | 1,020 | 2 | 8 |
| Write new files and keep only 2 GB, for 36 s | 1,000 | 1 to 2 | **12 to 19** |
| Fill 10 GB and then overwrite it, aiming at 1,000 | 400 to 580 from the 7th to the 15th second | 5 to 7 then | 10 to 49 then |
| Only remove files, at full speed | 4,400 to 5,400 | 5 to 13 | **17 to 40** |

Another guest overwrote at 1,770 to 2,420 MB/s. There, at a steady 600 MB/s of new files, the p99 went from about 4 to about 14 at the moment that the removals began.

1. **The disk takes only about 300 MB/s of new data for long.** It takes more until some gigabytes have piled up, presumably in the host's cache, which we cannot see. All requests then wait in one queue.
   A full run leaves 20 GB, so it may or may not get there. The 3,400 MB/s that `cargo xtask sweep` once reported were three seconds of overwriting.
2. **To free room keeps the disk busy.** Freeing 1, 4, 16 and 64 MiB in one call took 0.5, 1.8, 4.6 and 13 ms. A wide merge frees about 500 MB in its last step, which makes 100 ms (calculated).

A journal cannot be the cause here, since there is none. Nor can the guest's dirty pages, since these writes were direct.

**The 600 MB discarded at the start of every run** are, it seems, the young trails: each decision replica keeps its first 64 MiB for readers, and then removes them. We saw those files come and go in a listing.

## Turns for flushes and merges

When the disk slows, each replica's flush soon has a piece of 256 KiB in its queue. A sync is two or three requests in a row, and each waits behind them all.
Flushes did rest after a slow piece, but not once they had fallen behind. So the queue was longest just when the disk was slowest.

**Decision** (`96bb37fe`). The nodes on one device share two locks. A piece of a flush, a merge or a copy needs one, and only urgent work may have the second. A writer that has waited 200 ms,
or 50 if it is urgent, replaces the lock and goes ahead. Nodes with different runtime directories, as under the systemd unit, take turns only among their own replicas.

The real disk does not slow on demand, so these runs had a **model** in front of it: one queue for all processes, which takes the pieces of runs at 140 MB/s. It is `slow.c` in [the switches' patch](what-slows-a-sync-switches.patch).
They had 8 cores, 20 shards, memtables of 6 MB and 7,300 purchases a second with orders of 2 to 16 KB, which about fills that queue. Each lasted 14 s, and passed its audits. Flushes that wait are partly only put off, so a longer run may gain less.

| | median | p99 bought | p99 refused | a small sync's p99 | µs a checkout |
|---|--:|--:|--:|--:|--:|
| Neither change | 96, 82, 79 | 327, 349, 340 | 544, 540, 557 | 63, 62, 65 | 473, 445, 435 |
| **As kept** (in turns with the last two above) | 16, 17 | **34, 39** | 50, 59 | 12, 13 | 460, 473 |
| A writer waits only 32 times as long as its last piece took | 25 | 54 | 78 | 20 | 504 |
| The same, and shards' logs share four more turns (the host took 9%) | 37 | 160 | 200 | 22 | 562 |
| Long waits, and shards' logs share four more turns | 15 | 33 | 45 | 9 | 476 |
| The same, with two turns for flushes and three if urgent (the host took 4%) | 31 | 59 | 87 | 14 | 534 |

All rows but the first also free by degrees, but little was freed in them.

Turns for shards' logs gained nothing clear. They would need to know each log's kind, and a shard logs at most 512 KiB for each sync, so a wait lowers its capacity.
[The first design](what-slows-a-sync-frames.patch) had four turns for logs and flushes together. With the queue overloaded from the start, it took the p99 from 7,517 to 885, and to 1,462 without the rests after slow pieces. So the rests stay.

*Not built.* A writer could wait while the kernel's count of requests in flight is high, but on a slow disk the decision logs alone keep it high. Priorities for I/O do not reorder what the device already has.

**On the real disk** we feared that one turn would be too few, above all on busy cores. One pair on 8 full cores, at 15,400 a second and about 1 GB/s, had a p99 of 192 without the changes and 87 with them, at 283 and 273 µs.

On 32 cores, `brambleway` had the turns switched every few seconds. The host took so much that buyers gave up in the first three runs, so only a small sync's waits say anything. All audits passed.

| | host | median and p99, without | with |
|---|--:|--:|--:|
| The peak, with small memtables | 51% | 9.5, 68 | 8.7, 57 |
| Large orders | 61% | 21, 83 | 16, 64 |
| The peak, after 13 GB of new data and beside more | 46% | 13, 65 | 10, 68 |
| Large orders, at 1 GB/s | 28% | 8.6, 82 | 4.6, 37 |

The last run still ended with three seconds whose p99s were over 5 s, and the first of them had turns. Turns cannot help if the disk takes less than the cluster must write.

## Freeing by degrees

**Decision** (`a70da5c6`). The last handle of a removed file goes to a thread, which shortens it by 1 MiB at a time and rests in between. It does so only if the file has no name, and the kernel grants
a write lease, which shows that nobody else has it open. With under a quarter of the disk or 4 GiB free, files go at once as before.

Each row is of runs in turns, on a disk that other work shared. The cluster had 8 cores, large orders, narrow merges and no turns, and passed its audits.

| | at once | by degrees |
|---|--:|--:|
| `testing/disk.py` at 400 MB/s: the sync's p99 | 2.0, 7.2, 5.5 | 1.6, 1.8, 2.7 |
| The same on crowded cores | 12, 13, 16 | 14, 12, 11 |
| The same on the starved guest, alone | 9.8, 9.0, 9.9 | 8.8, 7.2, 6.8 |
| There, the median | 1.0, 1.1, 0.5 | 1.7, 1.6, 1.4 |
| A cluster: the middle second's p99 | 21, 18 | 10, 12 |
| Its p99 of the whole run | 18, 15 | 8, 23 |

The gain is modest at these sizes, and the last run had a sync of 48 ms that we cannot explain. Each step costs the disk about 0.3 ms besides its bytes, which is why a median can rise. The end of a full-sized merge was not timed.

## What flushes and merges cost

In a profile at a quarter of the peak, flushes took 19 µs a checkout: about 5.5 for Zstandard, 2 for LZ4, 3.5 for sorting and 4 in the kernel.

| option | gain | verdict |
|---|---|---|
| A merge copies the block of a value of 4 KiB or more, instead of compressing it again (`858b407f`) | In turns, values of 8 KiB went from 3.5, 3.3 and 3.8 ns a byte to 2.3, 2.4 and 2.5. Those of 64 KiB went from 2.3, 2.2 and 2.5 to 1.6, 1.7 and 1.9, and on crowded cores from 2.3, 4.4 and 5.5 to 3.7, 2.9 and 1.4. | Kept. The files are the same. It does nothing for the peak's orders. |
| Zstandard with a table of 1,024 entries and longer matches | 204 to 285 MB/s on real orders, for 1.2% more bytes | Dropped: about 1.5 µs, and bytes are the scarcer. |
| Runs written in aligned pieces | 0.66 to 0.55 ns a byte in a small program | Not built: 0.25 µs. |
| Four times as many layers before large values are merged | A quarter fewer merged bytes (calculated) | Not built. Mostly it puts merges off, and a scan must read every layer. |
| Merges that point to large values and leave them in place | A fifth of the bytes late in a run of large orders (calculated) | Not built. It needs a new format, and copies, trimming and the reckoning of room must all follow the pointers. It would halve the new data, so it is the next thing to try. |

Before any merge, an order of 2 to 16 KB costs about 58 KB. That is its eleven copies at six bits a byte, so only fewer copies would write less.
