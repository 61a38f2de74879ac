# Frames, and a flatter decision leader

**Problem.** After [the one clock](one-clock.md), coordinators took 84 µs of a checkout's 205 at the peak. Their budget was 28, with 6 on a
decision leader's thread, so that two groups could carry the peak. **Neither was reached.**

## The profile

One group of five and 50 shards at 32,500 bought a second, on 12 cores, already with frames. In µs a checkout:

| thread | all | in the kernel | largest other parts |
|---|--:|--:|---|
| The leader's core thread | 25.8 | 8.7 | copying 2.2, taking replies 1.2, LZ4 1.1, the heap of timers 0.7 |
| Its API threads | 16.4 | 3.9 | allocation 2.2, SHA-256 0.8 |
| Four followers' core threads | 12.5 | 3.8 | feeds 2.0, copying 1.1 |
| Logs, checkpoints and the rest | 9.4 | 5.1 | |

The leader's core thread sets the waits. It is 0.9 busy with three groups and 0.98 with two, and each step of a checkout queues behind the
others. Each further group costs the cluster about 20 µs, mostly in waking the shards.

## What was kept

- **A frame for each shard and wave, and one for its replies** (`crates/protocol/src/frame.rs`). The receiver hands each part to the code that
  takes a lone message. The simulator takes frames apart as they leave, so each part still has its own fate, and scripts' filters see it.
  It therefore does not run the receiving end: only real processes do.
- **A busy node's reads go with the wave**, which waits up to 1 ms for their timestamps. They no longer hold up the tick's entry.
- **A busy node writes early only for a crowd**: eight messages for one shard that are wanted soon.
- **Late votes get a second entry.**
- **Flat state.** Attempts and calls lie in their rings. A feed lists offsets into the log's entries, and its index is sorted runs. Plans share
  allocations of 16 KiB. Calls' timers are set in order.

## The runs

[A throwaway patch](frames-switches.patch) changed the variant every three seconds in `peak.toml` at its full rate, on `brambleway` with a million
accounts and 32 cores. It fixed the number of open groups too. Each figure is of the last two seconds of one turn, and every audit passed. The stores' cost drifts
within a run, so differences under 10 µs are noise. Waits are in ms.

First with frames only, in three runs. Reads asked for their timestamps at a fixed 1 ms before the wave.

| | µs | leader's thread | median | p99 bought | p99 refused |
|---|---|---|---|---|---|
| Three groups, reads go early as before | 218, 198, 205 | 0.95 | 15, 15, 15 | 30, 28, 27 | 62, 56, 56 |
| Reads go with the wave | 224, 204, 202 | 0.92 | 18, 17, 15 | 38, 32, 27 | 75, 69, 60 |
| That, and no early writes | 206, 187 | 0.90 | 15, 14 | 28, 28 | 61, 56 |
| That, and a second entry | 199 | 0.90 | 15 | 28 | 64 |
| No early writes, ticks of 4, 3 and 2 ms | 213, 220, 207 | 0.96 | 15, 16, 21 | 31, 30, 37 | 62, 65, 86 |
| No early writes, a second entry, ticks of 8 ms | 179 | 0.85 | 15 | 28 | 64 |
| No early writes, stores under `SCHED_BATCH` | 193 | 0.91 | 15 | 30 | 64 |
| Two groups, with and without early writes | 183, 174 | 0.98 | 18, 23 | 53, 50 | 81, 96 |
| Four groups | 232 | 0.84 | 15 | 29 | 60 |
| Eleven, with and without early writes | 247, 259 | 0.50 | 51, 39 | 117, 96 | 189, 141 |

Then with flat state, two early writes, and the wave that waits for its reads. The host took 18% of the cores in the third run, whose waits were of up to 9 s. It is left out of this table.

| | µs | leader's thread | median | p99 bought | p99 refused |
|---|---|---|---|---|---|
| Three groups | 215, 187 | 0.87 | 14, 13 | 27, 24 | 56, 54 |
| The same with couriers | 208, 195 | 0.77 | 13, 12 | 35, 23 | 57, 50 |
| Two groups | 173, 166 | 0.96 | 16, 16 | 32, 28 | 68, 65 |
| The same with couriers | 197, 171 | 0.90 | 15, 14 | 29, 27 | 61, 61 |
| That, and a second entry | 181 | 0.91 | 13 | 26 | 60 |
| Eleven | 245 | 0.46 | 28 | 56 | 99 |
| Eleven with couriers: as usual, and with ticks of 11 ms | 251, 238 | 0.37 | 33, 23 | 104, 49 | 150, 98 |
| Eleven with couriers, all ticks aligned at 8 ms | 249, 246 | 0.36 | 36, 30 | 92, 66 | 136, 112 |

| change | its own gain |
|---|---|
| Frames | None that these runs can resolve. They let a shard [load a wave's keys together](a-cold-leader.md). |
| Reads with the wave | None while other messages took their early writes. A read waits 1 to 3 ms longer if it asks at a fixed time, and no longer if the wave waits for it. |
| Hardly any early writes | About 10 µs, with no longer waits. |
| Flat state, with the waiting wave | Two groups' p99 from 50 to 30. With three, 0.03 of the leader's core. |
| A second entry | Up to 1 ms of the median, and none in one sample of three, for about 3 µs. |

The coordinators now take about 77 µs with three groups and 62 with two.

## What lost

**Couriers** ([the patch](frames-couriers.patch)). The core thread left a wave's finished bytes at each socket, and two other threads made the
writes. That took 1 ms off the median, and cost 5 µs. We had expected the leader's thread to fall by a quarter, as the writes were that much of it.
It fell by a tenth at most: replies that used to gather while it wrote now probably woke it one by one. This is [the third thread for the network](a-thread-for-the-network.md) that has lost.

**Shorter ticks** made waits longer, because the leader's thread had no time for them.

**Only two early writes in a busy tick.** In the step benchmark a crowd for one key then waited for each wave, filled its group's window, and was shed.

## What is left

A call and an attempt each still have a timer, an id has an entry in a map, and a gateway still talks to its own node's leader by messages. Each is under 1 µs.
The API decodes a request into two trees of objects before it writes the branches. An entry is compressed on the leader's thread, and every replica decodes all of its records.
