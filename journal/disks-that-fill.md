# Disks that fill, and tables larger than memory

**Problem.** A merge wrote its whole output before it removed any input. From about 55% full one did not fit, and all three replicas
exited and restarted in a loop. Every run's index and filter stayed in memory: 80 to 150 MB for each GB. Nothing held
writes back when merges fell behind, and scrubbing began again at each restart. (These figures were measured on `b30e4a1`.)

**Decision.** Cut a merge into steps that each write one file and leave a complete table. Read indexes and filters by the page, into a bounded cache.
Keep the last 5% of a disk in reserve, and refuse new writes before it is touched.

**Steps.** This is the idea of ScyllaDB's incremental compaction. A merge needs room for one file of each input and two more, however large it is.
Three other things follow. A merge loses at most one step in a restart. Short merges can go between the steps of a long one, so that fresh layers do not
pile up behind it. And a file is small enough for its filter to be built in memory, and for a scrub to resume at a file's boundary.

*Argued, not built:* merging only what fits. It is simpler, but the oldest and largest runs could then never be merged, so their overwritten values would stay for ever.
Levelled compaction needs as little room as steps do, but rewrites each row several times as often, and [the disk's bandwidth](disk-bandwidth.md) is what we are short of.

**A wrong guess.** We took "the inputs are removed after each step" for granted. But removal waits for a checkpoint's sync and is another lane's job. In the first script
that filled a disk, steps outran removals and used up a fifth of it in a tenth of a second. A step now waits for the removals of the one before. That bug is planted as `merges-outrun-removals`.

**What random seeds miss.** A checkpoint must record how far a merge has got, or a restart brings deleted keys back. With that mistake planted
(`half-merged-keys-reappear`), about 330 random runs did not notice. A script that restarts a replica between two steps does.

**Refusing.** A group refuses when it has no majority of live replicas with room, not when one disk is short: one full disk should cost no more than one dead machine.
A shard aborts as `disk_full`. A decision group gives no outcome at all, since an abort would need room too.

**When the reserve is gone,** a write waits and is tried again. To the replica that is a stalled disk, which it handles already, so there is no new state. A failed *sync* still ends the node.

**Repair without room for two tables.** A replica that has been offered a table, and cannot fit it, first deletes its own old table and what it has set aside. A majority has
applied more than those hold. That was [too quick](bugs/repair-deletes-last-good-copy.md), and after a vouch it was [never done](bugs/vouch-stops-later-copies.md).

**Pages.** The usual design gives each stretch of blocks its own small filter. A lookup would then search the index of every layer before it could ask the filter, and
[cache misses](cache-misses.md) are what a shard's time goes on. We keep one filter for each file, and cut it into pages by hash. With the pages in memory, a lookup
[takes as long as before](a-table-without-stalls.md). A follower loads none. Since an unused filter now costs no memory, the runs of outcomes have filters too, and an
id from a clock that is ahead no longer makes every lookup read a block of every run.

**Holding back.** At 144 layers merges run at normal priority. At 288 the replica takes no more checkpoints, so its memtable grows overfull, which already stops a leader.
Both numbers are multiples of the 48 layers that a follower lets pile up, and were chosen, not measured.

**What is left.**

- Nothing here had been measured on a table of many gigabytes. [It has been since](a-memory-budget.md).
- A block or page that is not in the page cache is still read on the core thread.
- A replica that missed more than 64 MiB of log still copied the whole table. [That is fixed](catching-up-from-the-log.md).
- A leader that is short of disk while its followers are not led on until its disk was quite full. [That is fixed](bugs/garbage-fills-a-follower.md).
- Scrubbing read through the page cache. [That is fixed](bugs/scrub-reads-the-cache.md).
