# One small table for everything

**Problem.** Seats, balances, orders, ledger history and a day of outcomes all need checkpoints that
do not stall, snapshots, a quick restart and bounded memory, and all must run on a simulated disk.

**Options** (the first two were argued, not built).

1. *Maps in memory, with append-only files for bodies and history.* The quickest lookups. But memory
   and restart time grow with the data, checkpoints need copy-on-write, and outcomes would need a
   sorted structure on disk anyway.
2. *An existing engine.* It has its own threads and files, so the simulator could not tear its writes.
3. *A log-structured table of our own,* about 900 lines. A checkpoint is a flush, a snapshot is a list
   of immutable files, and a restart reads only indexes and the log's tail.

The third won because it is one mechanism instead of four. Its price is a blocking read of one block
for a cold key, on the node's own thread. From the page cache that was 2% of the stores' CPU at peak. From
a cold disk it would stall the shard, and that has not been measured.

**The log.** Segments are written ahead and reused without being renamed, and a checkpoint is a record
in the log rather than a file. One writer's syncs of a growing file ran at 2,600 a second, of a
pre-written one at 5,600, and with direct I/O at 7,400.

**Merges: a wrong guess.** We expected merging eight runs at a time in a low-priority thread to go
unnoticed. On one machine, 48 replicas of the orders store reach their first merge together. In a
24-second run at peak, sync p99 rose from about 10 ms to 74 ms and checkout p99 to 1,353 ms. Two
changes brought the same run to 13 ms and 78 ms (one run each):

- a merge rests eight times as long as each piece took to write;
- merging mostly serves lookups, so a table that has few (any follower, and a write-only leader) lets
  48 runs pile up instead of 8.

The second puts the large merges off rather than abolishing them. Keeping large values out of merges
altogether is the next step.
