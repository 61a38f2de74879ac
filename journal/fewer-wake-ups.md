# Fewer wake-ups

**Problem.** [The lighter leader](a-lighter-leader.md) raised a checkout's CPU from 166 to 186 µs, and ids that nobody steered missed their 50 ms.
**About 7 of those 20 µs are won back.** The rest buys shorter waits, and stays. Own ids were within 50 ms in short turns, and cost 28 µs less. **No whole run has confirmed that.**

## The roofline is a count

At half the peak on 16 cores, on `a1c49abf`, we compared each thread's CPU time with its context switches.

- Each further wake-up of a shard's leader cost 80 µs. With own ids the leaders woke 30,000 times a second, against 20,000.
- With own ids, 30% of the coordinators' core threads was `sendto`, and a third of that was waking the receiver.
- The leader that took only reads used 0.63 cores for about 5,000 a second. That is 125 µs each, without the catalog's part or the shard's.

## What was kept

| change | its own gain on 32 cores | price |
|---|---|---|
| [Scans go with the open leaders' waves](a-flood-of-reads.md) | 0.5 to 0.7 cores, or about 7 µs, with the same waits for buyers | Reads' median goes from 5 ms back to 10, and their p99 from 20 to 24. |
| A shard that six or more leaders send to, and that queues for a core, takes a turn only every 3.5 ms | 2.3 cores with own ids, or 28 µs | A vote, or a block from the disk, may wait that long. |

**The second was timed with the gap forced on.** The rule that was timed beside it had a gap of 2 ms, began when the thread queued for 3/4 of the time that it ran, and ended at 1/4.
It spared only half as many wake-ups as the forced gap of that length. So the rule that was kept begins at 1/2 and ends at 1/8. It was not timed again, nor on several machines.

## The runs

`peak.toml`'s traffic at its full rate on `brambleway`, with a million accounts and 32 cores, of which the host took nothing. Each variant had three turns of 1.2 s within one run, after 0.6 s to settle, in alternating order.
Waits are in ms, one for each turn. Cores are the coordinators' and the stores', and wake-ups those of the stores' core threads, in thousands a second. Both are medians.
[The patch](fewer-wake-ups-switches.patch) is to `0b4c266d`, and has the script and every variant.

With three groups held open, and no audit. Each of the first four rows adds to the one before, and the others differ from the fourth.

| variant | medians | p99 | refused | cores | wake-ups |
|---|---|---|---|---|--:|
| As `a1c49abf` | 14.2, 13.2, 14.1 | 27, 25, 27 | 48, 46, 46 | 7.33, 9.08 | 39 |
| Pages written straight | 14.4, 13.2, 13.0 | 32, 25, 22 | 48, 45, 43 | 7.40, 9.17 | 39 |
| **Scans with the waves** | 13.3, 14.3, 13.6 | 22, 25, 24 | 43, 45, 45 | 7.26, 8.62 | 33 |
| Reads collect for 2 ms at the spare leader | 13.3, 13.6, 12.9 | 23, 23, 23 | 45, 45, 45 | 7.27, 8.87 | 33 |
| Every read with the waves | 13.2, 12.8, 12.4 | 27, 25, 23 | 57, 54, 55 | 6.78, 8.67 | 31 |
| One API thread | 14.3, 13.1, 13.1 | 28, 23, 25 | 47, 45, 44 | 7.03, 8.96 | 33 |
| No couriers | 15.4, 15.3, 14.1 | 28, 27, 25 | 48, 46, 44 | 6.79, 8.86 | 34 |
| The core thread compresses | 13.6, 13.5, 12.3 | 24, 25, 24 | 46, 45, 43 | 7.18, 8.60 | 32 |
| Shards' turns 1.2 ms apart | 14.4, 19.6, 14.6 | 26, 40, 31 | 48, 61, 49 | 7.36, 10.03 | 43 |
| Leaders' turns 0.3 ms apart | 14.8, 19.0, 13.2 | 31, 35, 25 | 49, 58, 44 | 7.14, 9.22 | 33 |
| One entry in a tick | 14.8, 15.6, 13.8 | 29, 33, 28 | 48, 50, 43 | 7.19, 8.82 | 33 |

With `--own-ids`, and a clean audit. The first row's first turn came just after the warm-up, and its last is as good as any. So **the gain in waits is not proven**.

| variant | medians | p99 | refused | cores | wake-ups |
|---|---|---|---|---|--:|
| No gap at the shards | 25.6, 22.3, 19.2 | 126, 123, 44 | 146, 135, 89 | 7.99, 10.41 | 43 |
| 2 ms, forced | 22.8, 22.6, 18.8 | 70, 63, 39 | 101, 98, 82 | 7.99, 9.50 | 33 |
| **3.5 ms, forced** | 20.8, 20.1, 19.8 | 43, 42, 41 | 93, 90, 88 | 7.98, 8.12 | 22 |
| 2 ms, by the first rule | 22.8, 21.8, 19.3 | 52, 58, 44 | 102, 104, 81 | 8.18, 9.70 | 38 |
| with one API thread | 19.1, 19.2, 19.4 | 41, 43, 40 | 89, 87, 87 | 7.72, 9.71 | 38 |
| with ticks held at 11 ms | 19.4, 20.0, 19.3 | 42, 44, 45 | 88, 89, 88 | 7.85, 9.25 | 38 |
| or at 7.7 ms | 21.1, 23.3, 23.0 | 61, 60, 96 | 93, 96, 127 | 8.30, 10.88 | 41 |
| with clients that gather for 1.5 ms, not 3 | 18.9, 19.9, 19.1 | 50, 56, 45 | 85, 93, 87 | 8.14, 9.91 | 37 |
| with couriers | 18.9, 19.3, 19.9 | 39, 44, 41 | 87, 89, 82 | 7.98, 9.22 | 35 |

The refused miss 50 ms in every variant.

## What lost

| option | why |
|---|---|
| Every read with the waves | It saves 6 µs more, and costs the refused 10 ms. |
| No couriers | It saves 6 µs, and costs 2 ms of the median and 4 of the p99. |
| No thread for compressing | At most 1 µs on the coordinators, and the busiest leader's thread goes from 0.63 to 0.71. |
| One API thread | It saves 3 to 5 µs, and perhaps a few ms with own ids. But at the peak it is 0.42 busy without TLS or JSON, so more reads would fill it. |
| A second API thread that rests until the first is half full (`reserve.rs` in the patch) | The runtime cannot rest a thread, so it was given a task that blocks. An independent check showed that 17 of 3,025 rests **stranded another task** in that thread's private slot. |
| Reads that collect at the spare leader | The core threads took 0.19 cores less, and the total did not move. |
| A short gap at the shards under three groups | Few waves share a turn, and each gap's end is one more wake-up. |
| API threads that doze, `SCHED_BATCH`, short time slices for the logs, longer gaps at the coordinators | Nothing that runs on 16 cores resolved. |

**Wrong guess.** We took the threads that had been added for the waste, and one API thread for the cure of own ids. Two thirds of the rise was reads that woke other processes.
