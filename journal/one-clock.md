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
