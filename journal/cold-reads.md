# A leader does not wait for the disk

**Problem.** A shard's leader read each block on its only thread. With the page cache dropped, a ledger shard of `b30e4a1` was
reported to fall from 69,000 to 7,300 transfers a second, and one cold read of 1,000 statements caused an election.

**Decision.** A lookup reads with `preadv2(RWF_NOWAIT)`, so the warm path makes the one system call that it made before. If the
block is not cached, Linux begins to read it and says so, and the lookup fails with a *miss*. So the kernel has any number of
reads under way, and we need no pool of threads: one lane waits for them, 128 at a time, for the oldest requests first.

- **A branch** gives up its claims and its place in any queue, and is evaluated afresh. After its first miss it goes on only to
  find the others. Nothing that it found then is used, so there is nothing to validate. The blocks that were fetched for it [are kept](bugs/cold-commit-starves.md).
- **A read** goes on from its last row. At each miss it also looks up its next 16 queries, so that their blocks come together.
  The first version looked each up once, which fetched only its filter. The simulator's seed 527 then had a read that never met its deadline.
  That fix was half of the cause, and the seed soon failed again: a long scan took one block at a time. It now asks for the next 16 too,
  also beyond the end of their index page (seed 5197424786183).
  They still stopped at the end of a run, and each further run cost four waits: its index, its filter, its first block and the rest (seed 17086064616).
  The 16 are now counted through the whole layer, and a scan does not ask the filter about a run's last family. In `table/tests/cold.rs`,
  a scan through 74 short runs waited 296 times, and now waits 28 times. That test is the evidence, since the change also alters the seed's history.
- **A lookup** that misses in one layer asks the older ones too, [until a filter says yes](bugs/cold-cache-stops-checkouts.md), so it takes three rounds of the disk however many there are. Before that, seed 182
  missed the five-second bound: a decision leader with a slow disk read one filter after another.
- **A replay** must keep its order. While one commit waits, the leader evaluates the later ones and throws the results away.
- **A request about an old id** is set aside at its decision leader before anything is done for it. A new id reads nothing. This was not timed.
  Each of its fetches asks again for all that it has missed before. At first a fetch asked only for the last miss, and in seed 390513177230 an id
  never got its answer: a round of the disk took 86 ms, the cache was emptied every 119, and so filter, index page and block were never there together.
- **Applying a commit** reads nothing: a pending addition's counter is in the lock table.

## Measured

In a test of 500 random reads of a cold file, a miss returned in 20 to 24 µs and took 12 to 19 µs of CPU. A blocking read took 164 to 254.
All 500 were cached 0.3 s later, with no other call.

One ledger shard had 5 million accounts, and 1,000 transfers between random ones were kept in flight for 5 s. Its files were dropped
from the page cache again and again (`POSIX_FADV_DONTNEED`). The machine had 40 to 60 runnable threads on 32 cores and a shared disk,
and these are single runs on a table that grew from one to the next, so only large differences mean anything.

| transfers a second, p99 in ms | warm | dropped every 500 ms | dropped every 50 ms |
|---|--:|--:|--:|
| waiting (`80d7315`) | 23,500 to 27,300 | 2,140, 3,261, **two elections** | 1,900 to 3,400, 1,163 to 3,372, **two elections** in one run of two |
| one fetch for all that was missed (`0b3e063`) | 20,000 to 25,200 | 7,130, 890 | 1,680, 1,814, and 15% failed |
| **128 pieces in a fetch** (`51470fe`) | 24,000 to 26,300 | 9,980, 232 | 4,130, 853 |

**Wrong guess.** We expected a block to stay cached from its miss until its use. With a long fetch it did not. The fetch then
read the evicted blocks one at a time, which made it longer still. A fetch is now short, and first asks again for all of its pieces.

## Not built

| option | why not |
|---|---|
| A pool of threads that read | The kernel already has the reads under way. |
| `io_uring` | It is often forbidden in containers, and the warm path would change too. |
| Trying again on a timer, with no lane | A sector that cannot be read would never be reported. |
| A cache of blocks of our own | It would need a budget beside the page cache's. [Each branch now keeps its own blocks](bugs/cold-commit-starves.md) instead. |
| Keeping a branch's claims while it waits | Keys would be held for as long as the disk is slow, and two such branches could block each other. |

## What still blocks

- **Beginning a read** can wait in the kernel, if the device's queue is full or the file's extents are not cached.
- **Other systems, and file systems that refuse the flag,** read as before. Before Linux 5.9 a miss may not begin the read, and the
  lane then reads one block at a time.
