# A shard's leader is always cold

**Problem.** At the peak, the 50 shards' leaders took about 100 of a checkout's 205 µs. With a warm cache and no sockets, the same four branches take 14.
The aim was 33. **It is missed: they now take about 15% less.**

## How it was measured

On a crowded machine, runs of one build in turns differed by 10%. So two clusters ran **at the same time on the same six cores**, one of each build.
Two copies of one build then differed by 3%. Each had three coordinators, two decision groups and two shards for each store, under `peak.toml`
with `--rate-scale 0.11 --accounts 1200000`, which gives a shard the peak's rate. A throwaway edit made the tick six times as long for each shard,
so that a wave was as large as at the peak. The figures are the leaders' core threads' CPU time, from `schedstat`, over seven seconds.

At a ninth of that rate, with the same tick, a turn with one branch took 95 µs. So **a turn costs about 85 µs and a branch about 9**. A third of the 85 is the kernel's.
The rest is spread over a hundred functions. We take it that each finds its branch history, its address translations and its data cold, but the machine has no counters.
A wave makes three system calls: one wait, one read and one write. It used to read the CPU clock too.

**The roofline.** Three groups at 180 ticks a second give each leader up to 540 turns. At 85 µs those alone are 26 µs a checkout, and the kernel's part is 9.
Seven keys at one miss each add 3. So on this machine 33 needs fewer turns, whatever a branch costs.

## What was kept

| change | leaders' µs a checkout, before and after, in each pair | |
|---|---|--:|
| A cache before the allocator that gives out first what was freed last (`1f1769f3`); a compact lock table (`e971af11`); searches whose loads do not wait for each other (`8171fcdd`) | Seats and orders only: 37.1, 35.7. Under the profiler: 48.4, 46.4 | −4% |
| **A frame's memory is loaded in passes** before its first branch runs (`46bac23c`) | 66.1, 60.7 | −8% |
| Short keys copied whole, blocks of 2 KiB between small families, a leaf's ends tried first, hot partitions added up on demand, the CPU clock read by time awake (`6b976471` and the two before it) | 51.2, 47.9; 49.0, 47.6; 62.6, 59.2 | −5% |
| All of them, with frames and the changes to logs that came meanwhile | 69.7, 59.3; 65.6, 56.9; 64.3, 52.9 | −15% |

The changes within a row were not timed apart, since each is below the method's 3%. In the profile, allocation went from 8% to under 4.
These pairs were stopped before the audit. One whole run of the last build passed it.

[Warming a turn](a-branchs-memory.md) had lost before, but in a benchmark whose cache was warm. Now each body is also decoded only once, and no message is delayed.

**One payee.** With one event, four payments shards and 28,000 checkouts a second, the payee's leader took 3.3, 3.9 and 3.4 µs a credit more than the other three did,
against 4.0, 4.2 and 4.4 before, in turns. That suggests 260,000 to 300,000 credits a second. No run was made at that rate.

**Idle**, `brambleway` on six cores used 0.80 to 0.88 of one, and 0.84 to 0.92 without the third row.

## At full size

`peak.toml` on `brambleway` and 32 cores, with a million accounts and `--time-scale 0.15`, in turns. Every audit passed. But the host was so crowded that
**no run kept up**, so these show nothing. Leaders' CPU is for each checkout offered.

| build | leaders' µs | all µs | commits a second | p99 bought, ms | seconds that its cores waited for the host |
|---|--:|--:|--:|--:|--:|
| `54580917` | 65, 87, 94 | 210, 204, 231 | 38,000, 53,000, 71,000 | over 1% gave up, twice; 2,453 | 391, 462, 236 |
| `46bac23c` | 76, 83, 80 | 209, 219, 221 | 56,000, 67,000, 65,000 | 9,980, 3,617, 5,371 | 243, 225, 193 |

## What lost

| tried | leaders' CPU | why not |
|---|---|---|
| Huge pages for the whole heap | −5%, twice | Followers took 18 and 26% more, and a first touch stalls a virtual machine's thread for milliseconds. |
| A thread that collapses a busy node's full regions into huge pages | −8% | A collapse took 5 ms at the median and up to 77. For some of that the region cannot be used. |
| The first 12 MiB of the heap in huge pages, from the start | −1% | |
| A private copy of the code in huge pages | +1 to +17%, in turns | The processes no longer share the code's cache lines. |
| Each leader pinned to a core | 0%, in turns | |
| Direct calls in place of those through the global offset table | −0.5%; −1 to −6% at a low rate | It takes a compiler flag for every crate. |
| The same addresses in every process (`setarch -R`) | −5%; −13% at a low rate | It gives up address randomization, and helps only where nodes share a host. We suppose that they then share branch history. |
| Prefetching the node's structures and its stack on waking ([patch](a-cold-leader-turn.patch)) | +3%; −1% at a low rate | |
| Prefetching the 2,166 hottest lines of code on waking, or one in each of their 362 pages | −3%, or +3% | It needs a profile of the very binary. |
| A memtable index whose buckets can be prefetched, passes over the runs' indexes, and no filters for a family that is all in the memtable ([patch](a-cold-leader-indexes.patch)) | −2, +4, +4 and +2% | The time moved into the prefetches. It also fails the test that no push is slow. |

The trials with huge pages, code and calls were throwaway libraries or edits of the binary. The two patches were made beside `46bac23c`.

**Wrong guesses.** We expected the allocator's 8% to vanish, but half of it moved to whoever touched the memory next. And we took a turn's fixed cost for cache misses,
yet neither its data nor its code gained from being prefetched.

## What is left

No part is large. One record for each key, and operations that borrow from the frame, were not built: claiming is about 3% of a leader, and decoding bodies 3 to 6%.

| share of a leader's thread before the third row, %, under the profiler | seats | payments | orders |
|---|--:|--:|--:|
| Sleeping and waking; reading; writing | 14; 6; 11 | 9; 4; 7 | 14; 8; 12 |
| Decoding the bodies, and prefetching | 13 | 12 | 14 |
| Evaluating and voting | 18 | 33 | 13 |
| of which, finding a cold balance | | 16 | |
| Finishing | 6 | 15 | 9 |
| Reads | 11 | | |
| The rest of the turn, with the log | 7 | 7 | 12 |

With 1.8 million accounts in a shard, cold balances are about 30% of a payments leader. A cache of all of them would take about 110 MB for each shard.
