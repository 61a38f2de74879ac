# Reads without a confirmation

**Problem.** A shard's leader asked both followers whether it still led before every answer to a read. At
peak that woke them about 18,000 times a second, and it put a round trip into every read. The slowest checkouts
are interactive ones that read twice.

**Options.**

1. *A lease.* It would trust clocks.
2. *Ask one follower.* Half the cost, the same round trip, and a longer tail. Not built.
3. *Fence in the catalog.* A new leader logs its term there before it votes, and timestamps come with
   every shard's latest term. A read is fetching a timestamp anyway. This is what is there.

**Measured** with a throwaway switch, changed every three seconds within one run: the stores used 12.0 cores with
the confirmation and 10.4 without. The p99 was 51 and 49 ms, which is within the noise. Letting reads also go ahead
of the [waves](waves.md) took it from 40 to 36 in one run, and from 40 to 43 in another. In full runs the nodes'
median for a read fell from 4.6 to 5.6 ms to about 3.5. Only twelve writes may go ahead of each wave, so that
a workload of mostly reads cannot undo the batching. We did not measure such a workload.

**The price.** A takeover needs the catalog too, as does a read at an old snapshot.

**What we got wrong.**

- The leader must hand out the fences that it has *proposed*. A follower with a quicker disk can apply one, and
  answer the shard, before the leader does. A script holds that.
- Reads at old snapshots at first reused old fences. Their data was right, but a deposed leader said that
  nothing had changed since. An independent check found it, and the documents were softened before the system was fixed.
- That check then found an older hole: `stale` ignored a commit whose finish had been lost. Such a read now waits
  for the intents on its keys, like any other.
