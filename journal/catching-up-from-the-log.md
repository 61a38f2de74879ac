# Catching up for the price of what was missed

**Problem.** A replica that had missed 64 MiB of log, which is seconds at the peak, copied the whole table. The copy began again if the copier restarted,
or if its source was silent for a second. So a rolling restart of a cluster with a day's data would have copied all of that data three times.

**Decision.** While a peer is away, the others write the entries that leave their memory to an *archive*. The peer comes back
[hollow](catching-up-without-a-pause.md), as before, and counts for a majority at once. It then closes its gap with those entries in place of a table.

**Options.** Only the last was built.

| option | why not, or why |
|---|---|
| Keep the write-ahead log's own segments | No second write. But they hold entries that a later leader replaced, a start reads all of them, and a missing one must count as [lost data](the-last-copy.md). |
| Copy only the newest layers of the table | The fewest bytes. But replicas checkpoint at different positions, so the oldest layer copied would overlap what the receiver has, and merges would have to stop at that position on every peer. |
| Let Raft send the old entries | The follower would acknowledge nothing new until it had them all, which is the pause that being hollow removed. |
| An archive, read by a hollow replica | It is never the only copy of anything, so it needs no sync, no recovery and no repair. It writes nothing while all keep up. |

**How much to keep** needed no new constant. An archive is given up when it is half as large as the table, since a copy then costs at most twice what
was missed. It is also given up before the disk's space becomes [low](bugs/giving-room-back.md).

**Two things that were not obvious.**

- A replica that restarts goes back to its checkpoint, and throws its own log away when it skips. So peers keep what follows its *checkpoint*, not what it last acknowledged.
  The same rule lets it go on after a crash in mid-gap.
- A replica that has applied its whole gap would find it again after a crash. It counts as a second copy of the table only once it has a checkpoint beyond it.

**Whole copies** remain for a lost or damaged disk. The log now records their progress, and a silent source is waited for as long as the copy has taken so far.
We first recorded every run. A hollow replica cannot reuse its log, and in a script with tiny runs those records filled a sixth of its disk. It is now every sixteenth of the table.

**Measured.** After a minute away under load, a replica fetched 346 MiB for 342 missed. The build before fetched 1,219: see [the benchmarks](runs/benchmarks.md#a-shard-that-grows-and-a-replica-that-was-away).

**What is left.**

- A start removes the archive. If both peers restart during an absence, the absent one copies the table.
- One damaged block still costs a copy of the whole table, because no peer has the same files.
