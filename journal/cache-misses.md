# A shard's time is cache misses

**Problem.** At peak the stores used 17 to 20 cores, about 200 µs a checkout, and the profile was flat:
no function had more than a twentieth.

**How we knew why.** The machine has no performance counters, but chasing pointers took 5 ns within
256 KiB, 18 ns within 2 MiB, and 200 ns within 16 MiB. With 162 processes on 32 cores every turn starts
cold, and anything touched a batch later is cold again. The hottest lines were all first touches.

**What helped** (cores, from profiles of single runs, so approximate).

| change | before | after |
|---|--:|--:|
| A commit's record carries its counters' totals, so followers never read; memtables are indexed only once they are read | applying 3.4 at 0.7 of peak | 2.1 at peak |
| A leader frees a commit's keys when it is logged, and settles it sooner only if somebody wants them; locks lie inline by partition | handling messages 4.4 | 3.5 |
| Fewer, larger turns ([sync-pacing.md](waves.md#before-waves-pacing-syncs-turns-and-writes)) | stores 17.3 | 13.6 |

**What did not.** All within the noise of about one core:

- jemalloc or the system's allocator in place of mimalloc, though allocation is 7% of a store's samples;
- turning huge pages off, though it saved 3 GB of memory;
- whole-program optimisation, which took five minutes to build.

**Wrong guess.** We expected the second change to save twice what it did. Much of the cost moved to
whichever code touched the same cold line next.

**What is left.** A cold balance costs a filter probe for each run and a 4 KiB read. Strings are
[no longer allocated](cost-at-the-edge.md).
