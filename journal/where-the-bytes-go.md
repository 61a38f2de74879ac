# Where a checkout's bytes go, and why they were not cut

**Problem.** The goal was a quarter fewer bytes written for each checkout, and less CPU for flushes. **Nothing was changed, and both are missed.**

**The count.** `peak.toml` at 25,000 offered a second on the shape `medium`, on `3e9d5b8`, over 45 s and 680,000 commits. Bytes are for each commit, over all three replicas.
The machine was crowded, so the times are high and only their proportions count.

| | log | runs | all that the processes wrote | flushes, µs |
|---|--:|--:|--:|--:|
| decision groups | 2,289 | 115 | 2,693 | 4 |
| orders | 1,805 | 1,501 | 3,345 | 20 |
| payments | 350 | 370 | 781 | 13 |
| seats | 134 | 101 | 235 | 6 |
| all | 4,578 | 2,087 | 7,054 | 43 |

So in a run of this length, next to nothing is merged, and each replica writes an order once to each of its files. Two thirds of the bytes are logs.

**What compression could do.** The rows of one real run of each store, compressed again. Sizes are shares of the raw rows. Times are ns for each byte of orders, and vary by a third here.

| | orders | payments | seats | time | to undo |
|---|--:|--:|--:|--:|--:|
| LZ4, 4 KiB blocks | 0.97 | 0.46 | 0.26 | 1.0 | |
| Zstandard level 1, 4 KiB (what cold tables use) | 0.76 | 0.34 | 0.15 | 3.5 | 1.7 |
| the same, 16 KiB | 0.74 | 0.32 | 0.13 | 3.8 | 1.9 |
| Zstandard level -5 with Huffman coding, 4 KiB | 0.78 | 0.42 | 0.21 | 3.9 | 2.2 |
| LZ4, 64 KiB (about what logs use) | 0.95 | 0.43 | 0.25 | 1.2 | |
| Zstandard level 1, 64 KiB | 0.74 | 0.32 | 0.13 | 3.2 | 1.8 |

**Options.** None was built. The gains are calculated from these two tables.

| option | gain | why not |
|---|---|---|
| Do not compress what does not compress | | A wrong guess: there is no such thing here. An order has no repeats, but shrinks by a quarter. Storing it raw would add 470 bytes. |
| Do not rewrite runs that do not overlap | None | Keys are hashed, so every run of a shard overlaps every other. Outcomes hardly overlap, but are 2% of the bytes. |
| Larger blocks, or a quicker level | 1% of the bytes, and no time that showed | Each cold lookup would decompress four times as much. |
| Zstandard for the logs' entries | 15% of the bytes | About 10 µs more, all on core threads, the decision leader's among them. And logs are overwritten, which [the disk finds cheap](disk-bandwidth.md#it-is-new-data-that-is-slow). |
| A value log, with pointers in the runs | 20% of the bytes, and half the time of flushes | It would keep the order as the log has it, which is a quarter larger, so more would stay. Copies, scrubbing, deletion and the reuse of segments would all have to follow the pointers. |

Only the last two together would reach the goal.
