# What a write costs, and the ways to make fewer that were not worth it

**Problem.** About 80 of a checkout's 220 µs are the kernel's, for sockets and wake-ups. We looked for a way to cut that on the coordinators' side, and **found none worth keeping**.

All figures are from runs of a few seconds on one 32-core virtual machine, with 1 million accounts and no audit. Throwaway switches were changed every two seconds, so
those designs have no commit. The same setting repeats within about 5% of CPU.

## The count

At the peak on `brambleway`, for each checkout:

| | |
|---|--:|
| TCP segments with data | 1.7 |
| Bare acknowledgments | 0.2 |
| Times that a server's thread is given a core | 1.1 |
| Page faults, falling as the processes reach their size | 1.2 to 0.4 |
| CPU of the decision leaders' core threads, and of their API threads | 33 and 19 µs |
| Of the other coordinators, and of all coordinators' log threads | 12 and 7 µs |
| Of the core threads of shards' leaders, and of their followers | 76 to 95, and 10 to 19 µs |

A write to a sleeping peer costs its sender 23 to 27 µs, of which entering the kernel is 0.2. The rest is TCP and waking the other core. Fifty sends in one
`io_uring` submission cost 21 to 26 µs each. Both are from a small test program on a busy machine, and we built nothing on it. No read returns `EAGAIN`: [that was so already](one-thread-owns-the-sockets.md).

## Fewer writes

Waits are in ms. Each row is the mean of two samples from one run, but a p99 is the better of the two.

| | segments a second | CPU, µs | median | p99 bought | p99 refused |
|---|--:|--:|--:|--:|--:|
| As it is. A second run had 215 µs | 151,000 | 227 | 10.4 | 18 | 37 |
| A busy coordinator takes a turn at most once in 0.5 ms | 146,000 | 226 | 10.8 | 20 | 40 |
| Once in 1 ms | 141,000 | 220 | 11.3 | 20 | 42 |
| At most one batch of timestamps in 2 ms | 144,000 | 222 | 10.5 | 21 | 38 |
| At most one decision entry in 3 ms | 148,000 | 214 | 11.2 | 19 | 37 |
| All four leaders send their waves at the same instant | 153,000 | 216 | 10.4 | 20 | 39 |
| Nothing goes ahead of a wave | 126,000 | 209 | 10.0 | 19 | 43 |
| 160 µs of rest for each peer, not 110 | 129,000 | 216 | 11.8 | 21 | 40 |
| A wave is written eight peers a turn | 148,000 | 223 | 11.0 | 21 | 40 |

The differences are about as large as the noise. In later runs, the limits on timestamps and entries together came to between 8 µs more and 8 less, and the threads that they should have relieved saved about 3. That is less than
[the pacing that we had removed](waves.md#before-waves-pacing-syncs-turns-and-writes) was worth. A busy leader's turns are long already, so it batches without being told to.

These saved 4% of the CPU or less, each in another run: pinning core threads to cores, `SCHED_BATCH` for the stores, keeping the allocator from giving memory back, making seat maps wait for
the wave, and a longer rest after a fuller wave. What did matter is the number of decision groups: see [a thread for the network](a-thread-for-the-network.md).

## Less work for each message

Kept, in `b1ccedf` and `a4cf180`, because none of them adds a mechanism. **Together they are too small to show in the servers' total.**

- The encoder called `memcpy` for every tag and small integer. A prepare now takes 61 ns to encode, not 80.
- A queued message was as large as Raft's largest, and was copied through three lists. Raft's are now boxed, and one copy is gone.
- Each replica indexed its feeds with a tree, which only inquiries use. It is now a sorted queue.
- Each process looked up a file in `/proc` twenty times a second, which was 4% of a follower's time.

*Not built.* A branch was already encoded once, on the API's thread, and those bytes are the prepare, the decision record and the feed. A leader does decompress its own entry, but that is 1% of its thread.

## Why one machine stops short of 200,000 a second

We suspected that decisions queue behind the shards' bulk writes. They do a little: a decision's sync has a p99 of 5 to 11 ms at 800 MB/s, against 3 to 4 at the peak. But the waits in the stall are of hundreds of
milliseconds, and it did not change when checkpoints no longer stood back for the logs. There are two limits, close together:

- **The disk.** Eight `dd` processes together wrote 980 MB/s. The stalled cluster wrote 700 to 860, at 6 KB a checkout.
- **The cores.** With its data in memory the cluster still stalls, with about 23 of the nodes' 24 cores in use, and 19 threads waiting for one. No commit is then refused as busy: on the disk, those refusals follow from the backlog.

| five groups and 18 shards, thousands bought a second | median | p99 bought | p99 refused | CPU, µs |
|---|--:|--:|--:|--:|
| 98, on the disk | 13.2 | 37 | 58 | 183 |
| 127, in memory | 8.7 | 20 | 38 | 163 |
| 137, in memory, with the longer rest | 10.3 | 23 | 43 | 148 |
| 156, likewise | 14.8 | 47 | 76 | 137 |
| 176, likewise | 34 | 541 | 610 | 124 |

So 200,000 a second needs about 100 µs and 4 KB for a checkout (calculated).
