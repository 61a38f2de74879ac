# A memory budget, and a table that grows

**Problem.** Each part of a node had a bound, but no setting said how much the node would take, and one part had none: a follower whose checkpoints or merges had stalled
went on applying entries for ever. Nothing had been measured on a table of more than a gigabyte or two.

**Decision.** `--memory-mib` replaces `--index-cache-mib`. It sizes the only two parts that could grow with the data: the cache of indexes, and the log that piles up during a copy.
A follower whose memtable is larger than any leader's ignores new entries, as one with a stalled log already did.

*Argued, not built:* counting allocations and refusing work at the budget. It would be a second mechanism over bounds that exist, and the simulator could not repeat it.
Shrinking memtables with the budget would make more layers, which cost more than they save (see below).

**The fixed part** is 512 MiB for each replica: two memtables of up to 96, 64 of recent log, 64 on its way to an archive, and 160 of a leader's queues. [In practice](runs/benchmarks.md#a-shard-that-grows-and-a-replica-that-was-away)
a follower under full load took 155 to 320 MB, and a leader 260 to 280 with its cache nearly empty.

## What growing a shard showed

We expected the disk to limit the rate. It was the leader's thread, and its cost followed the number of *layers*, not the size. A table of large rows lets 48 layers pile up, and up to 144
while merges stand back, and every write that demands a new key asks each layer's filter. `journal/storage.md` had taken that for cheap. Each filter is a miss in the CPU's caches, and each false hit reads and decompresses a block.

`testing/grow.py` to 2 GB on eight shared cores, one run each. The machine was crowded, so only the direction is certain.

| | MB/s in the second gigabyte | MB/s at about 125 layers, with the leader's thread full |
|---|--:|--:|
| before | 20 | 17 |
| Load 16 layers' filter lines together, so that the misses overlap | 31 | 30 |
| And up to 24 bits for each name, not 12, in runs of large rows | 39 | 37 |

Both were kept. The larger filters add at most 1.6% to a run, and leave runs of small rows as they were. *Argued, not built:* having such a leader merge as eagerly as one of small rows.
It would rewrite each order about twice as often, and [bytes are what we are short of](where-the-bytes-go.md).

**What is left.** On cores that are never idle, merges run only once they are urgent, so the table stays at 144 layers and the leader at half its rate. A lower threshold for leaders would
trade that for merges at full priority just after a failover. It has not been tried.

The layers may be why a peak that followed minutes of bulky orders once had a p99 of 590 ms. That run has not been repeated.
