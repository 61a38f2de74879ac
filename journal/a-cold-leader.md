# A shard's leader is always cold

**Problem.** At the peak, the 50 shards' leaders took about 100 of a checkout's 205 µs. With a warm cache and no sockets, the same four branches take 14.

## How it was measured

On a crowded machine, runs of one build in turns differed by 10%. So two clusters ran **at the same time on the same six cores**, one of each build.
Two copies of one build then differed by 3%. Each had three coordinators, two decision groups and two shards for each store, under `peak.toml`
with `--rate-scale 0.11 --accounts 1200000`, which gives a shard the peak's rate. A throwaway edit made the tick six times as long for each shard,
so that a wave was as large as at the peak. The figures are the leaders' core threads' CPU time, from `schedstat`, over seven seconds.

At a ninth of that rate, with the same tick, a turn with one branch took 95 µs. So **a turn costs about 85 µs and a branch about 9**. A third of the 85 is the kernel's.
The rest is spread over a hundred functions, each of which finds its code, its branch history and its data cold.

## What lost

| tried | leaders' CPU | why not |
|---|---|---|
| Huge pages for the whole heap | −5% | Followers took 18% more, and a first touch stalls a virtual machine's thread for milliseconds. |
| A thread that collapses a busy node's full regions into huge pages | −8% | A collapse took 5 ms at the median and up to 77. For some of that the region cannot be used. |
| A private copy of the code in huge pages | +1 to +17%, in turns | The processes no longer share the code's cache lines. |
| Each leader pinned to a core | 0%, in turns | |
| Direct calls in place of those through the global offset table | −0.5%; −1 to −6% at a low rate | It takes a compiler flag for every crate. |
| The same addresses in every process (`setarch -R`) | −5%; −13% at a low rate | It gives up address randomization, and helps only where nodes share a host. We suppose that they then share branch history. |
