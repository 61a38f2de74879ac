# One clock for a coordinator

**Problem.** At the peak a checkout cost about 245 µs of CPU, and the cost hardly fell with the load. Only the writes to the shards were
[paced](waves.md). Log entries went as fast as the disk took them, and batches of timestamps as fast as the catalog answered, so whatever
was saved elsewhere became smaller batches.

## The roofline

These costs were measured beforehand, each alone: a request and reply with a sleeping peer takes 66 µs of CPU, and a sync 55. For 81,000
checkouts a second, two groups, 50 shards and 250 ticks a second:

| need | µs a checkout |
|---|--:|
| Wake each shard once a tick | 11.7 |
| For each group and tick: three catalog replicas, two followers, two clients' batches, three syncs | 3.9 |
| The shards' logs | 2.3 |
| 5 KB sent, written and copied twice | 2.6 |
| Seven keys, with one cache miss each | 2.8 |
| **Floor** | **23** |

## The profile

Six coordinators with two groups of five and 24 shards, at 20,300 a second on eight crowded cores, before this work. The coordinators took
92 of the 238 µs.

| of the coordinators' time | % |
|---|--:|
| Core threads, in the kernel: sockets and wake-ups | 20 |
| Log threads | 11 |
| API threads | 21 |
| Core threads, copying | 6 |
| Core threads: the B-trees of calls and attempts, and the functions that search them | about 4 |
| Core threads: each message's own header, checksum and queueing | about 1.5 |
| The rest, with no function above 2.4 | 37 |

So the clock came first, the trees second, and a frame for each shard last.

## Decision

`crates/coordinator/src/shared/waves.rs` holds what is meant for the shards, and says when the catalog may be asked and an entry proposed.
It is in the core, so the simulator runs it, which it never did with the network layer's waves. An earlier trial gave each of the three
steps a timer of its own, and the median rose from 11 to 18 ms. Here the entry follows the wave's last vote, or half a tick.

- The clock is the node's and not the group's, since a node's groups share its sockets and its batches of timestamps.
- A tick has a second batch of timestamps if a vote or a read needs one. A read that reaches a shard ahead of the wave spoils the first.
- While a wave is gathering, the API's threads do not wake the core thread.
- Calls and attempts lie in a ring, and only stragglers in a tree.
- Each log is sorted by timestamp. That costs one comparison.

## Each change by itself

[A throwaway patch](one-clock.patch) changed the variant every two seconds, in `peak.toml` at its full rate (81,200 bought a second), with a
million accounts and 50 shards, on 32 cores. The two shapes took turns, three runs each, and every audit passed. Each variant had two seconds
of each run, so differences under 3% are noise. Cores are the mean of the three, and each wait is that of one second. All have the ring.

| three groups | coordinators' cores | stores' | medians, ms | p99s, the worse of bought and refused |
|---|--:|--:|---|---|
| 0. As before: only the waves are paced, at 110 µs a shard | 7.26 | 11.38 | 16, 18, 17 | 62, 65, 70 |
| 1. That, and one entry a tick | 6.89 | 11.48 | 15, 17, 21 | 56, 65, 86 |
| 2. That, and timestamps by the tick | 6.80 | 11.46 | 15, 15, 19 | 58, 58, 69 |
| **3. That, and no waking for requests** | 6.79 | 11.44 | 14, 15, 18 | 54, 57, 66 |
| 4. That, with ticks of at most 4 ms | 6.94 | 11.82 | 15, 15, 17 | 71, 63, 65 |
| 5. As 4, with 6 early writes in place of 24 | 6.91 | 11.39 | 14, 18, 18 | 60, 73, 70 |
| 6. As 4, with one frame for a shard's branches and decisions, and one for its replies | 6.95 | 11.61 | 14, 17, 18 | 55, 64, 70 |
| 7. As 4, with all the nodes' ticks aligned | 6.96 | 12.12 | 15, 18, 17 | 62, 75, 69 |

| eleven groups | coordinators' cores | stores' | medians, ms | p99s |
|---|--:|--:|---|---|
| 0 | 8.48 | 13.83 | 47, 35, 44 | 178, 146, 172 |
| 1 | 8.45 | 14.00 | 46, 42, 45 | 169, 142, 150 |
| 2 | 8.54 | 13.71 | 38, 34, 44 | 143, 121, 164 |
| 3 | 8.40 | 13.86 | 63, 36, 47 | 220, 133, 159 |
| 4 | 8.52 | 14.05 | 47, 33, 53 | 167, 115, 172 |
| 5 | 8.41 | 13.96 | 48, 35, 44 | 166, 131, 162 |
| 6 | 8.70 | 14.31 | 105, 47, 44 | 526, 153, 159 |
| 7 | 8.53 | 14.50 | 79, 46, 47 | 254, 155, 153 |

| whole runs, all variants mixed | µs a checkout | median | p99, bought | p99, refused |
|---|---|---|---|---|
| three groups | 203, 207, 209 | 15, 17, 18 | 31, 33, 37 | 61, 64, 72 |
| eleven | 265, 248, 243 | 54, 38, 46 | 217, 93, 110 | 301, 137, 165 |

**The gain is small.** With three groups the clock takes 6% off the coordinators, which is 2% of the whole, and about a tenth off the p99.
With eleven it shows nothing. Not waking for requests shows nothing by itself either. We kept variant 3, as a longest tick of 5.5 ms.
A tick also grows by 3 µs for each message, so that a busy node with few shards batches too. That, the ring, and waits at a low rate were not measured.

Ticks of 4 ms and aligned ticks lost. The frame gained 1% at most, and would need the simulator and the turn's bound on messages to count
its parts, so it is only in the patch. Fewer early writes saved 2%, with no better waits, and deserve a longer trial.

**Wrong guess.** We expected entries and batches to be going several times in each tick, and their pacing to save cores. At this rate a leader's
thread is probably so busy that its long turns were pacing them already. The coordinators still take 84 µs a checkout, where the whole floor is 23.

## What went wrong

- **A shard was throttled while it was idle.** Seed 2000972 of the story `limits` has a tiny window, which a branch filled while it
  waited for the wave. The same could happen with the old waves, where the simulator could not see it. Such a shard now gets its
  branches at once.
- **The first runs on 32 cores gave no figures.** The script that read them had not been tried, and failed on the benchmark's last line
  of progress, in all six.
- The machine has no instruction counters.

## Not done

An attempt and a call are still an allocation and a timer each, every branch is a message, and surveys are messages of their own, though
they share the wave's write.
