# Pacing by distance and by cores

**Problem.** On [54 machines](runs/scale.md) the peak's p99 was no better than `f7c2f21`'s. On one machine, ids that nobody steered had a p99 of
100 to 450 ms. The goal is 50 for both. **It is still missed on the 54**, and so is the goal of 500,000 a second there.

## What the packets were

**Wrong guess.** A leader's machine sent 115,000 TCP segments a second, and we concluded that the leader wrote to each shard every millisecond. But that counter
includes the TCP of the tunnels that carry these machines' traffic. Counted in the program, on such machines, the busiest leader at the peak made:

| | a second |
|---|--:|
| Waves | 137 |
| Writes to store nodes | 7,008, or 1.02 for each shard and wave |
| Of those, early writes | 26 |
| Writes to coordinators: entries, rounds, timestamps and pings | 2,634 |
| Bytes to both | 98 MB |

The shards answer each write about once. So there was little to cut. One leader's own sockets, on one crowded machine with TLS, at about 14,000 checkouts a second:

| to | segments with data | bare acknowledgments | MB a second |
|---|--:|--:|--:|
| Fifty shards | 4,348 | 731 | 18 |
| Four followers | 1,458 | 117 | 35 |
| Other coordinators | 261 | 72 | 0 |
| Clients | 455 | 495 | 3 |

That is about 4 KB a checkout. If the tunnels cut it into segments of 1,448 bytes, which we did not check, bytes explain most of the count.

The leader's thread spent 32% of its time in the kernel, 9% copying, 8% compressing and 4% encrypting. No other function had 3%.
**Nothing was taken off it.**

## The runs

[A throwaway patch](pacing-switches.patch) to `26d73934` changed the variant every 2 to 6 s in `peak.toml`. The clients timed each call, so an interactive buyer counts as several.
Each figure is the median of three to nine turns, in ms, and a p99 is the mean of the generators'. Every audit passed. The hosts were noisy, so the worst turn is given too.

| 54 machines, at the peak | median | p99 | worst turn | entries a second |
|---|--:|--:|--:|--:|
| No change | 27 | 60 | 70 | 166 |
| **An entry every 0.45 of a tick** | 26 | 57 | 73 | 374 |
| That, reads' timestamps asked for a round trip ahead, and the largest frames first | 26 | 59 | 85 | 334 |
| One more entry at the end of the tick | 27 | 69 | 82 | 224 |
| Ticks half as long again | 29 | 63 | 101 | 132 |
| Three open groups; seven | 31; 25 | 70; 58 | 83; 71 | |
| A busy thread's turns at least 0.4 ms apart | 32 | 83 | 92 | 164 |
| Another run with the second row's entries: as they are; **with slow groups resting** | 27; 26 | 69; 64 | 103; 84 | |
| A third run with those entries, and `--own-ids` | 29 | 75 | 167 | 282 |
| That, and clients let spread calls gather | 29 | 68 | 159 | 341 |
| Or ticks that grow as the thread queues for a core | 28 | 65 | 67 | 271 |
| Or, without those entries, ticks of twice the votes' queueing | 28 | 67 | 73 | 163 |

The first row mostly had three or four groups, so its distance from "three" shows the noise. No row is clearly better than it. The cluster was also split and grown during the second run.

One run of `ladder.toml` at 1.2 times its rates had resting groups, and ticks of twice the votes' queueing. Buyers began to give up at 166,000 commits a second, and the most was 213,000.
The hosts took nearly 5 of one generator's 8 cores, and half of some store machines, so it cannot be compared with the earlier 294,000.

| 32 cores at 0.7 of the peak, with 3 ms added to each round trip | median | p99 | reads' median | coordinators' cores |
|---|--:|--:|--:|--:|
| No change | 20.7 | 31 | 15.7 | 4.4 |
| **An entry every 0.45 of a tick**; every 0.3 | 18.0; 17.9 | 26; 25 | 15.4 | 5.2; 5.0 |
| Reads' timestamps a round trip ahead | 20.1 | 30 | 14.9 | 4.4 |
| Ticks that grow with the votes' queueing | 20.5 | 29 | 15.6 | |
| Reads go through an idle coordinator | 20.9 | 32 | 9.7 | 5.3 |
| Turns 0.4 ms apart | 21.2 | 29 | 16.0 | 4.3 |

| 32 cores at the peak, with `--own-ids` | median | p99 | worst turn |
|---|--:|--:|--:|
| No change | 52 | 169 | 203 |
| Hardly any early writes | 52 | 166 | 191 |
| Ticks of twice the votes' queueing; four times | 47; 36 | 146; 103 | 160; 123 |
| Ticks twice as long | 46 | 114 | 211 |
| **Clients let spread calls gather** | 40 | 144 | 150 |
| Turns 0.7 ms apart | 53 | 180 | 211 |
| The last three, and no second entry | 18 | 37 | 139 |

The coordinators used 8 of their 9 cores in every row, and the stores 10 of 15. So the queue is among the coordinators' threads, which the votes' round trip shows poorly.
The script also counted one or two turns of the audit in some rows of these two tables. Only the last table's p99s could be corrected for that.

## Decisions

- **Distant votes get an entry every 0.45 of a tick.** With one entry, a vote that just missed it waited for a whole tick. It costs about 14 µs a checkout, so it is
  only for a busy leader whose quickest vote takes 1.5 ms. That was 1.7 to 2.1 ms on the 54 machines, and 0.7 to 1.4 on one.
- **Ticks grow with the time that the thread queues for a core**, up to three times, and a long one has no second entry. [That alone had lost before](open-groups.md).
- **A busy Rust client whose calls are spread over many groups lets them gather**, for 3 ms at most.
- **The Rust client rests a slow group** for 20 s. With one leader's thread stopped for 9 ms in every 20, the p99s were 31, 16 and 17 against 25, 30 and 26. With none
  stopped they were 19, 16 and 17 against 16, 16 and 18. Clients judge for themselves, so on the 54 machines five groups were in use in place of four.

**Not kept.** Reads through an idle coordinator took 5 ms in place of 13 on one machine, but cost a core, and commits' p99 was 45 against 32. Sending the largest frames
first gave 28 against 32, which is within that run's noise.

**Not built.** A leader whose host takes its cores could hand over, which would also help the catalog, the shards and the other clients. A hot shard on such a machine seems to
have ended one ladder at 166,000 a second. Stolen time needs a field of its own in the leaders' comparison: added to the delay, it would hide real faults wherever all machines lose some.

## The price on a starved machine

These runs had `--own-ids`, at 0.15 to 0.25 of the peak, on twenty cores that compilers were filling. The build that has all of the above also has other changes since `d786d35b`.
Each cell is the median and the p99. Every audit passed.

| | before | after |
|---|---|---|
| The two builds in turns, with a load average of 26 to 75 | 41, 137; 65, 147; 52, 129; 145, 517 | **138, 853; 192, 760; 67, 236; 226, 673** |
| The two at the same time | 85, 324; 79, 329 | 114, 271; 99, 418 |
| Only stretched ticks and gathering, switched within one run | 46, 116 | 39, 88 |

Side by side, the later build took 15% less CPU. But its median was longer in all six pairs, and we did not find out which change did that. A thread that queues behind other
programs gains nothing from a longer tick, and the clock cannot tell those from the cluster's own.
