# Packing entries and runs

**Problem.** At the peak a checkout wrote 8 KB, against a goal of 6. Its flushes took 25 µs of CPU, against a budget of 14 for flushes and
followers together. **Both goals are still missed.** The runs on 32 cores are in [dozing](dozing.md#all-of-it-on-32-cores).

## The roofline

An order's payload is 554 bytes on average, with six bits of entropy in each, so no coder makes it smaller than 416. It goes to five decision logs,
three shard logs and three runs, which is 4.6 KB. With ids, digests, hashes, seats and ledger entries, the floor for eleven copies is about 6.4 KB.
So 6 KB needs fewer copies. A checkout's rows are about 1,150 bytes. To compress them on three replicas at 2 ns a byte is 7 µs, and to write them 3.

## What each coder gives

Real entries and rows of `peak.toml`, on one core of a crowded machine. Each cell has the share of the raw size, and the ns a byte to pack and to unpack.
Times vary by a third between runs. Level -7 has Huffman coding forced on, which needs the library's experimental interface.

| | LZ4 | Zstandard 1 | Zstandard -7 |
|---|---|---|---|
| Decision entries, 1 KiB | 0.94, 0.9, 0.3 | 0.82, 7.0, 2.6 | 0.87, 7.4, 2.9 |
| The same, 8 KiB | 0.85, 1.1, 0.3 | 0.68, 3.3, 1.6 | 0.75, 2.6, 1.5 |
| The same, 128 KiB | 0.83, 1.1, 0.2 | **0.65, 2.4, 0.9** | 0.70, 1.8, 1.0 |
| Orders' entries | 0.94, 0.9, 0.3 | **0.73, 2.4, 0.9** | 0.75, 1.6, 0.9 |
| Payments' entries | 0.41, 1.7, 0.4 | **0.30, 2.7, 1.2** | 0.42, 2.4, 1.1 |
| Orders' blocks, 4 KiB | 0.96, 0.6, 0.1 | 0.76, 2.7 to 3.8, 1.4 | 0.78, 2.9, 1.6 |
| The same, 16 KiB | 0.95, 0.7, 0.2 | **0.73, 2.8, 1.1** | 0.76, 2.0, 1.1 |
| Payments' blocks, 2 KiB | **0.47, 1.3, 0.4** | 0.36, 4.7, 1.9 | 0.49, 4.9, 2.0 |
| The same, 4 KiB | **0.45, 1.5, 0.4** | 0.33, 3.6, 1.5 | 0.45, 3.1, 1.6 |

The two goals pull apart, so each choice was priced at 75 bytes for a microsecond, at which a hundredth of one goal equals a hundredth of the other.

## Each change by itself

| change | gain | price |
|---|---|---|
| Entries of 16 KiB to 1 MiB use Zstandard | Logs wrote 390 MB/s in place of 499: **1,340 bytes** (32 cores) | About 2.4 µs more on decision followers, 1.5 on shards' followers, and 1 on a decision leader (profile and table) |
| A leader keeps what it proposed, and does not unpack it. An entry is copied once when it is packed, and once by the log's thread. | Calculated: about what Zstandard adds to the leader. Its profile showed 20.6 µs against 19.7, under overload. | |
| Flushes: small rows use LZ4 on followers too, large rows get blocks of 16 KiB, and each family is sorted just before it is written | 21.0 to 15.9 µs (profile, six shards). About 3.5 of that is the coder. | 180 bytes. After a takeover a cold balance is four times as quick to unpack, and a cold order three times as slow. |
| Blocks of 2 KiB in a table that is read often | Calculated: 1 µs of a payments leader. Not timed. | Twice the index |

**Wrong guess.** At first each frame got a new buffer on the log's thread. Frames differ in size, so a follower's page faults doubled. The thread now keeps one.

## Designs that were costed and not built

| design | would save | why not |
|---|---|---|
| A value log. Its simplest form makes a log's file the first part of a run, so that copies, scrubs and backups stay as they are. | 735 bytes and about 10 µs | Values must then lie raw in the log. That suits only values that do not compress: JSON would take three times the room. What stays on the disk grows by 45%, and [new data is what slows it](disk-bandwidth.md#it-is-new-data-that-is-slow). A merge of 48 layers would read each value at random. It is the one design that comes near 6 KB with the same durability, and the first to try. |
| One replica builds runs, and ships them | About 3 µs, after the sockets and the check of each copy | A leader's eager merges would be written three times, and one replica's bad memory would reach all three tables. |
| Bodies go to three of five decision logs | 1,100 bytes | Raft's acknowledgment covers a prefix. Before a spare follower could stand in for a slow disk, it would have to write all that the shards had yet to log: about 6 MB at the peak. So one slow disk would cost every buyer tens of milliseconds. A majority of acknowledged bodies would also be the usual case and not the worst, so each lost disk would leave two. [Bundles](bundling.md) keep all five copies. |
| Each large value is compressed once, when it arrives | Up to 3 µs | A value of 600 bytes costs 7 ns a byte and shrinks only to 0.83, so more would be written. |
| Text with 64 letters is packed into six bits | Most of the coder's time | It would help only payloads like the benchmark's. |
| Huge pages | 3% of the stores' CPU in one pair of runs, which is noise | [Their first touch stalls a node](disk-bandwidth.md). |
