# Dozing through ticks

**Problem.** An idle `brambleway` used 1.5 to 1.7 cores. Under load a shard's follower woke 130 times a second to copy a few batches. A wake-up costs about 85 µs on our
virtual machines whatever it is for, because the thread starts cold. So the roofline is a count: a follower must wake for each heartbeat, and twice for each batch.

## Decisions

1. **A shard's follower sleeps from one heartbeat to the next**, and counts the ticks afterwards, before it reads any message (`crates/replica/src/consensus/pulse.rs`).
   It is awake from the sixth tick of silence, and its lease ends at the tenth, so a tick that is counted late can decide nothing.
   It stays awake while it measures its own stalls for the placement, while its disk is writing or nearly full, and while it is not sound.
2. **A group that has been idle for five seconds beats every 100 ms**, not 50, and a shard's leader then dozes too. The followers' existing caution makes their lease 300 ms in place of 250.
   So an idle leader that hangs is replaced up to 50 ms later. A busy one is replaced as before.
3. **A busy shard logs every 250 ms**, not 80. It is busy if its batch has 16 commits after 80 ms. Its leader asks for a round of confirmation only if the followers have not both answered within a tick.
4. **Small things share a wake-up.** A shard's leader pings with a heartbeat. A busy thread's alarm for a tick rings 4 ms late, and a message has usually woken it by then.
   A settled decision leader announces itself to the shards every five seconds, not twice a second.
5. **A machine's replicas share the scrub's rate.** Each read up to 1 MB a second, so 210 of them could read 200 MB a second from the disk that had the logs. Each read also started a thread.

## What they gain

Real processes on six cores of a crowded machine, one run each, from `/proc`. The second column has the first three decisions, without the put-off round, and [the new packing](packing.md).

| | before | after |
|---|--:|--:|
| Idle, 100 followers: cores, and wake-ups a second | 0.69; 7,072 | 0.27; 1,810 |
| Idle, 50 leaders | 0.50; 5,038 | 0.30; 2,876 |
| Idle, 12 coordinators | 0.51; 3,917 | 0.46; 3,453 |
| Six shards at the peak's rate: wake-ups a second of each follower's threads | 172 | 78 |
| Their core threads, µs a checkout (14.8 with the packing alone) | 12.4 | 10.4 |
| All the shards' log threads | 4.5 | 2.4 |

## All of it on 32 cores

`peak.toml` on `brambleway` with `--accounts 1000000 --time-scale 0.15`, in turns. Every audit passed. The second build is `eaf8f9f0` with the same changes as above. CPU is in µs a checkout.

| | `eaf8f9f0` | after |
|---|---|---|
| The host took | 4%, 5%, none | none, none, 11% |
| **All servers** | 265, 230, 232 | 216, 218, 220 |
| Shards' followers: core threads | 33.7, 15.7, 15.1 | 11.9, 11.8, 13.8 |
| Shards' log threads | 6.8, 6.6, 6.3 | 2.9, 2.9, 3.3 |
| Shards' flushes, merges and scrubs | 34.5, 25.7, 23.9 | 17.6, 16.4, 19.7 |
| The same on coordinators | 9.0, 6.9, 6.9 | 5.3, 5.2, 5.8 |
| **Bytes** | 8,802, 8,078, 8,226 | 6,927, 7,196, 7,420 |
| A decision log's sync: p99, ms | 18.4, 12.3, 12.3 | 10.2, 9.2, 20.5 |
| Bought: p99, ms | 452, 68, 56 | 52, 70, 212 |

The waits did not measurably change. Decision leaders' threads set them.

## With the later changes

With all five decisions and [bundles](bundling.md), the idle cluster used 0.89 cores and woke 6,857 times a second. Followers' core threads took 8.1 µs on six shards. Each is one run.

On `medium` at 8,100 a second, two leaders were killed and two paused in each run. The worst second's p99 was 328, 375 and 528 ms, against 357, 512 and 345 for `c21f9bf5`. Every audit passed. This was not tried at the peak.

On 32 cores the later changes were timed only together with other work, in `6b976471`. It took turns with the same code built with `lto = "fat"` and `codegen-units = 1`. Every audit passed.

| | `6b976471` | as one unit |
|---|---|---|
| The host took | 5%, 14%, none | 3%, 1%, none |
| All servers, µs | 240, 201, 194 | 196, 178, 175 |
| Shards' followers, log threads, flushes and merges | 60, 36, 31 | 31, 31, 30 |
| Coordinators' log threads | 4.7, 6.3, 6.9 | 7.4, 6.3, 6.3 |
| Bytes | 9,895, 10,174, 8,886 | 9,050, 8,266, 8,192 |
| Bought: median, ms | 172, 59, 20 | 23, 19, 17 |
| Bought: p99 | 698, 205, 289 | 123, 137, 146 |
| The build, with both at once, s | 286 | 550 |

One unit saves about a tenth of the CPU, and doubles the build's time.

**Bytes and the p99 were worse here than in the first table, and the cause was not found.** The logs still wrote 388 MB/s, and coordinators' background jobs took longer.
That would fit a surge in which most groups opened and filled new files with zeros.

## What went wrong

- **Every batch waited 250 ms at first**, and nine scripts failed or lost their way. A lone commit gains nothing by waiting, hence the rule of 16 commits.
- **A follower's disk seemed to read faster than its leader's**, when all three stalled alike. This is why [the earlier try](small-savings.md) moved a leader sixteen times.
  A leader reads all the time, and meets the whole of each stall. A follower tries one read in a round, and meets only what is left of one. It now goes by the worst of four.
- **A follower counted as fit in the instant between two syncs of 1.8 s**, and was handed the group. It now stays unfit for a second after a slow one.
- On one intermediate build, the script in which a catalog's leader is resumed gave a stale read. That script loses about 6 ms, and a node notices a jump of its clock only from 5 ms.
  With that hint taken away the script gives a stale read every time, so it is a case of [the unseen snapshot](bugs/unseen-snapshot.md). It loses 5.61 ms, and the wall clock is read in whole milliseconds.

## Not done

Coordinators do not doze, because their own timers rely on the ticks. Followers could answer only every second heartbeat, for about 1 µs.
Heartbeats of 100 ms under load would save 3, but a leader that hangs would cost 25 ms more.
