# Copies that starve, and disks that stay full

An independent check of `00268e9` found six ways in which a replica's background work failed it. Each had a script on real processes, and each now has a script in
`testing/sim/tests/scripted/room.rs`, which failed on the old code. Times are from single runs on a busy shared machine.

| what happened | cause | what changed | after |
|---|---|---|---|
| On busy cores a copy took minutes. | Chunks shared a lane at low priority with checkpoints, and so did the checkpoint that the copy waited for. | Copies have a lane at full priority, and that checkpoint is urgent. The check measured 182 MB/s with both, and under 30 with either. | see below |
| A copy filled its source's disk, for good. | The source merged runs that it held open for the copy. The job that would have closed them waited behind a flush, which waited for room. | On a cramped disk, offered runs are not merged. Removing and closing files has a lane that never writes. | no write refused, in three runs |
| A repair that changed source filled its own disk. | Abandoned copies were removed at the next checkpoint, and a hollow replica takes none. | No checkpoint names them, so they are removed at once. | repaired at 80% full |
| A follower with a full disk grew without bound. | A leader sends more after every heartbeat, acknowledged or not. | The follower ignores appends while 32 MiB wait for its log. | 189 MB, after 1,000 MB of orders |
| Deleting everything freed nothing. | The oldest layer was merged only once the others were a quarter of its size, and deletions are small. | A disk with low space compacts its whole table. | 700 MB fit after 1,400 were deleted |
| Expired versions kept a shard refusing writes. | Only a checkpoint tells merges what has expired, and a shard that refuses writes took none. | A compaction begins with a checkpoint. | writes resumed after 22 s, with versions kept for 10 |

**The copy took two more fixes.** With its own lane, 160 to 180 MB beside twelve spinning processes on four cores took 1.9, 6.4 and 9.9 s, and in a fourth run nothing
arrived in 20 s. We blamed a flush that had begun at low priority before the copy was asked for. A thread may not raise its own priority again, so such a flush is now
abandoned and run again urgently. That gave 1.7 to 5.4 s in 20 runs, but in seven others still nothing arrived. In the three of those that we looked into, the new process had
exited. Two logs said why: its killed predecessor held the port for longer than the 2 s that it waited, presumably because a thread of low priority needs a core even to die. It now waits 10 s.
Twenty runs out of twenty then passed, in 1.2 to 7.5 s.

**When to compact.** Counting each run's deletions and old versions would say when it pays, but needs a new file format, and was not built. Instead a replica
compacts when less than three reserves are free, and again each time that this has lasted twice as long. So a table that is all live is rewritten a logarithmic
number of times. Three is a guess: it is 85% on a small disk, the documented limit, and leaves the merge some room to begin. The price is that a
deletion may wait for as long as space has been low already, unless the reserve is reached or the node restarts, and that on a roomy disk deleted keys still slow scans.

**Three mistakes on the way.**

- In one lane, a flush had waited for the removals before it, which bounded them. In a lane of their own they queued up, merges waited behind them, and a decision group
  stopped for 3 s (seed 5000000000897 of `limits`, on `7861615`). A replica now has one such job out at a time, which takes all that is due.
- With the table down to 5 MB, the shard still refused writes. It wanted a quarter of its reserve free again, which was 250 MB, more than it had ever stored. That margin is now at most 64 MiB.
- A checkpoint of an empty memtable counted as "read often", so the compaction after it used LZ4 in place of Zstandard, and a table of 450 MB grew to 591.
