# Writing a large value once

**Problem.** At the peak the shards wrote 4 KB a checkout, and the disk sustains 5.5 in all. Orders were 3 KB of that: 127 MB/s of log, and 120 of runs with the same values.
To compress those again took 0.8 cores. [Earlier pages](packing.md#designs-that-were-costed-and-not-built) had costed a value log and left it.

**Decision.** A segment that is mostly large values becomes the front of the next run. **The first merge still rewrites those values**, as does each later one.

1. A leader sorts such a batch by key, and packs its entry in chunks of 8 KiB that can be unpacked one at a time. This needs cluster version 18, and nothing else happens without it.
2. Each replica lets that segment grow until its next checkpoint, and writes it through the page cache.
3. The flush gives the file a second name, `run-N`, and appends the keys with pointers. The log never writes to a file that has two names, and removes its own [soon after the checkpoint](bugs/short-logs-cut-a-run.md).

So a run is still one immutable file with one hash. Copies, bequests, bases, restores and the scrub have not changed, and nor has any record of the log.
The flush points only into an intact frame whose entry has the fingerprint of what the memtable has. Otherwise, or without hard links, it writes the values as before.

## Rival designs

Only the first was built. Bytes are for a checkout's order on three replicas, and the others' are calculated.

| design | bytes before any merge | after the first | why not |
|---|--:|--:|---|
| As it was | 3,050 | 4,500 | |
| **The segment is the run's front** | 1,650 | 3,100 | |
| Blob files that merges only point to, as in WiscKey or Pebble | 1,650 | 1,750 | Values stay in order of time for ever. Each row of a scan, a split or an export is then a random read, of 600 bytes. A compaction frees no blob file until its last key, so a full disk needs a collector of its own. Restores mix tables, and would have to follow pointers. |
| Blob files that a flush writes, as in BlobDB | 3,150 | 3,250 | The same, and it saves nothing for the first four minutes. |
| Raw values in the log, with no chunks | 2,200 | 3,650 | Reads would be quickest. JSON would take three times the room. |
| The entry's bulk in a file of its own, which the frame names | 1,650 | 3,100 | Two syncs for each entry, and a start would depend on a second kind of file. |

A table that is seldom read merges 32 to 64 layers at a time. At the peak that begins after about three minutes, and the next tier after hours. So a long run writes each order twice, where it was three times.

## What it gains

`peak.toml` on `brambleway`, 32 cores, on a crowded machine. The first row is from another run, of an earlier build. The audits were clean. The waits say nothing, since builds shared the cores.

| orders | log, MB/s | runs, MB/s | flushes, cores | log threads, cores |
|---|--:|--:|--:|--:|
| Before | 127 | 120 | 0.81 | 0.22 |
| After | 122 | 9.5 | 0.28 | 0.23 |

That is 1,400 bytes and 6 µs a checkout. One shard by itself, at the same rate for 28 s, went from 7.4 MB/s of runs to 1.4. There a segment had to be 66% values, and two flushes in twenty-two
missed that because of tallies' frames. So the share is now 50%. A run can therefore take twice its room until it is merged, and none is made unless a quarter of the disk is free, or 10 GiB.

One shard with orders of 3 to 9 KB, for 48 s, had its leader killed twice and one disk emptied. A checkout wrote 45.8 KB before and 38.1 after, merges and the copy included. The p99s were 138 and 136 ms.
Those are single runs with clean audits. A first try shared the machine with a whole peak, and 83,000 buyers gave up. Its audit was clean too.

## What it costs

`time_value_logs`, one run on a busy machine, with values of 600 bytes and layers of 16 MB in memory. Each cell has µs without and with value logs.

| layers, partitions | flush, a row | lookup | scan of up to 100 | digest, a row | merge, a row |
|---|---|---|---|---|---|
| 4, one | 4.3, 1.0 | 33, 25 | **268, 2,153** | 1.5, 1.9 | 5.0, 5.7 |
| 48, one | 4.0, 1.0 | 36, 29 | **1,681, 3,121** | 1.4, 2.3 | 4.7, 6.6 |
| 48, 10,000 | 3.1, 0.9 | 30, 20 | **893, 1,704** | 1.4, 2.3 | 4.6, 6.8 |
| 48, one for each row | 2.8, 1.0 | 37, 27 | 51, 41 | 1.7, 2.2 | 4.1, 5.4 |

- **Scans of rows that were written at different times** unpack a chunk for each row. So a run is rewritten by itself once scans have unpacked it four times over, which costs about as much as they have. A table that is read often makes no value logs.
- **Sorting each entry** is what keeps merges and digests near their old speed: a reader keeps one chunk of each entry, and unpacks each about once. That is up to 1.5 MB for each layer.
- **A full disk.** Such a run cannot be trimmed, so a compaction first rewrites these a few at a time, and a wide merge of them is given up. The ballast is twice the largest, about 40 MB. It is now allocated and not written, or it would have undone the first 17 s of the gain.
- **The page cache.** With direct writes, the first read of each order would have gone to the disk.

`testing/models/value_logs.py` has the file's life under crashes. The table's model test runs with a real log, and three routine seeds in four allow value logs at any share.

**Wrong guesses.** At first an entry of 8 KiB was packed in chunks too. Such an entry is half padding, and Zstandard on the leader's own thread gained nothing, so the least is now 16 KiB.
While that was so, `a_shard_that_fills_a_second_time_takes_deletes_again` failed, with no value log left in its table. Its writes had gone 57 KB into a reserve of 217, and a leader that is a quarter in refuses deletes too.
That was [an older weakness](bugs/writes-pass-the-line-for-deletes.md): at cluster version 17, with no chunks and no value logs, the same story failed on 2 seeds of 25.

## Why a sync is three requests

The disk had 59,000 write requests a second for 12,400 syncs. A trace of one second of the peak had, from the logs' threads, 5,100 writes of frames, 5,700 of metadata and 4,900 flushes, which `iostat` counts as writes.
This ext4 has no journal, and then `fdatasync` writes the inode if even its time has changed. The three go one after another, at 0.15 to 0.6 ms each and 1.7 at p99. No extent, partial page or writeback was involved.

| 32 KiB every 4 ms | waits for each sync |
|---|--:|
| Direct over zeros, then `fdatasync`, as the log does | 3 |
| The same with `O_DSYNC`, on a disk without FUA | 3 |
| Through the page cache | 3 |
| Direct, into room that is only allocated | 3 |
| Appending, either way | 3.4 to 4 |

Their times were lost in the noise of other work. **Nothing here shortens a sync.** To sync another file that never changes would skip the inode, but only on file systems that overwrite in place, so it was not tried.

## Zeros

A decision group that opened wrote about 24 MB of zeros on each of its twelve members. By the table above they gain nothing on this disk. With a journal they spare each sync a commit, which was not measured.
So a log whose frames average over 8 KiB now only allocates its new segments, and a quiet one still fills them. In the first 8 s of a small cluster with large orders, each member wrote 55 MB beside its log, where it had been 79.

The young trail was left, and is the larger part: 64 MB for each member, or 400 MB/s while eleven groups open together. It lets a new cluster's change feed be read from its beginning.
To put off a busy group's first checkpoint until the trail is no longer young would spare most of it. That was not tried.
