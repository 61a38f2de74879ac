# A table without stalls

**Problem.** Several of the table's steps cost as much as some structure was large, on the node's only thread. An import of a
million keys into one partition took its shard down. A read at an old snapshot walked every newer version
of a counter. A new leader's first lookup indexed a whole memtable, and `digest` read the whole disk.

**Decision.** Every lookup and push is logarithmic, and whatever must be linear is done a slice at a time or by a job.
The table charges its steps to the meter of work, so that callers can bound their turns.

| step | was | is |
|---|---|---|
| a new key in a family | an insertion into an array | the same up to 512 keys, then a B-tree |
| an old version | a walk | a binary search, over the key's rows in memory and over its blocks in a run |
| the hash table of families | grew all at once | is 64 tables, which grow at different moments |
| the memtable's buffer | doubled by copying | gets all its address space once it passes 256 KiB |
| a new leader's index | built by the first lookup | built 2 ms a turn, before the replica says that it leads |
| rows ahead of the log, at a flush | indexed again at once | read through the frozen memtable until a new index has caught up |
| retracting them | row by row | a truncation. The index is thrown away, since a follower needs none |
| applying entries | 4 MiB a turn | 2 ms of work a turn |
| freeing memtables, indexes and files | on the core thread | by a job |
| `digest` | on the core thread | by a job |

**Measured** with the benchmark in `crates/storage/src/table/tests/timing.rs`, and with the same on `b30e4a1`. One run each,
in microseconds, on a machine with three times as many busy threads as cores, so differences under a half mean nothing.

| step | 1,000 rows, before | after | 1,000,000 rows, before | after | charged |
|---|--:|--:|--:|--:|--:|
| push, one family | 0.37 | 0.28 | 112 | 2.5 | 1.0 |
| push, many families | 0.11 | 0.10 | 0.54 | 0.65 | 0.16 |
| get from memory, one family | 0.31 | 0.21 | 6.4 | 2.7 | 0.92 |
| get from memory, many families | 0.08 | 0.09 | 0.95 | 1.1 | 0.20 |
| get from a run | 2.0 | 2.0 | 2.4 | 2.3 | 5.2 |
| get a missing key | 0.07 | 0.07 | 0.26 | 0.26 | 0.25 |
| a key's newest value, in a run | 1.5 | 1.7 | 2.1 | 1.7 | 4.2 |
| any of its values, in memory | 7.0 | 0.16 | 14,000 | 1.9 | 1.0 |
| any of its values, in a run | 11 | 8.2 | 31,000 | 59 | 53 |

The last column is for a million rows. Charges are within a factor of three, except in a memtable that is far larger than the
CPU's caches, where they are up to five times too low.

**Wrong guesses.**

- We first reserved a memtable's whole buffer when it was made. A test that counts a node's allocations rightly objected.
- Asking a layer for a missing key first took 225 ns, against 70 before. We had added a comparison with an empty bound, and a look at the run's
  last key. Making the bound optional and comparing families first took it back to 70.
- We gave a merge steps of one size however far behind it was. One `slog` run in about 14,000 had runs of 363 bytes and a step every 75 ms. Its layers reached
  the limit, and writes stood still for over a second at a time, until a merge ended. Merges that are behind now take steps eight times as long. That saves only
  the fixed cost of a step, so it matters less with real sizes (not measured): a disk that is too slow still holds writes back for a whole merge.

**Argued, not built.** Indexing on followers too would need no slices. But it costs a cache miss for each row on two replicas of three, which
[we had just saved](cache-misses.md).

**Why it was missed.** The benchmark's partitions are small and its reads are fresh, the simulator charged no time for work, and the table had one unit test.
It now has a property test against a list of rows, and tests that count the work of each step.

**What is left.** A flush still copies the rows that are ahead, and a digest copies the active memtable: each is one `memcpy`, usually of at most 16 MiB. A hot key's list of
offsets doubles by copying. And a block that is not in the page cache is still read on the core thread.
