# A lighter decision leader

**Problem.** At the peak the three open leaders' core threads were 0.87 busy, and the p99 was 24 ms against an aim of 15. The refused waited 55 against 30, and ids that nobody
steered 112 to 172 against 50. We wanted to halve the thread's time for a checkout. **It fell by a quarter, and the first two aims are still missed.**
Own ids were within 50 ms with trial switches on a quiet host. The code that was kept has only been timed on a robbed one and on 16 cores, where their median about halved and the p99 was still 90 or more.

## The profile

One group of five and 50 shards, at 26,800 bought a second on 16 cores. The leader's core thread took 27.7 µs a checkout.

| part | % |
|---|--:|
| Writes to sockets, in the kernel | 30 |
| Compressing entries | 11 |
| Applying entries, which ends the attempts | 10 |
| Taking votes | 9 |
| Reading and decoding | 7 |
| Beginning attempts | 5 |
| Encoding and checksumming messages | 4 |
| The rest, with no part above 4 | 24 |

Copying is 9% in all, in a dozen places, of which the largest has 1.2. So shared buffers and vectored writes were not built. Four followers' core threads took 19 µs, a fifth of it to decompress.

**With own ids the waits are for cores.** At half the peak on 16 cores, a leader's core thread ran for 56 µs a checkout and queued for 200. The API's threads ran for 26 and queued
for 110, and the logs' for 10 and 101. A commit passes through about ten such queues. Near that edge a few percent of CPU time decide the p99.

## What was kept

| change | its own gain | price |
|---|---|---|
| Two *couriers* write waves and large entries | 4 to 6 µs of the thread, and 2 to 6 ms of the median | About 0.4 cores |
| Another thread compresses entries | About 2.4 µs of the thread. **No shorter waits.** | A second state for a proposal |
| A follower begins its write before it applies the entry before | 1 to 2 ms of the median, and 3 to 8 of the p99 | One more turn |
| The Rust client reads through a leader that takes no commits | Reads from 9 or 10 ms to 4 or 6. The refused: 53 to 43, and 58 to 47. | 0.9 to 2 cores, or 11 to 25 µs a checkout |
| Where many groups contest the cores: LZ4, turns 0.7 ms apart, and doubled ticks | Medians of 34 to 26, 23 to 20, and 34 to 23. But see the drift below. | Entries a quarter larger, and longer ticks |

[Couriers had lost before](frames.md#what-lost), with a like gain in the median, for their CPU time. The follower's wait was found by reading: it hears that an entry is replicated with the next
append, and a turn's disk jobs start only at its end.

## The runs

Each variant had two or three turns of 1.5 s within one run, after 0.8 s to settle, in alternating order. The runs had `peak.toml`'s traffic at its full rate, `brambleway`, a million accounts and 32 cores.
Waits are in ms, one for each turn. *Thread* is the leaders' core threads, in µs a checkout. *Cores* are the coordinators' and the stores'. **Only the last two runs were audited**, and passed.
Compare rows only within a run. Even there the host drifts, and the first variant always has the first turn and, with two rounds, the last.

### Prototypes, on a quiet host

[The patch](a-lighter-leader-prototypes.patch) is to `2e0bedf7`, and has the script and every variant.

| run | variant | open groups | medians | p99 | refused | thread | cores |
|--:|---|--:|---|---|---|--:|---|
| 1 | No change | 4 | 20.6, 19.1 | 49, 287 | 83, 307 | 37.6 | 7.5, 10.4 |
| | Prefetching plans, bodies, attempts and feeds | 4 | 16.2, 18.3 | 34, 35 | 62, 76 | 38.5 | 7.4, 10.4 |
| | Compressing elsewhere | 4 | 16.0, 18.5 | 29, 38 | 64, 73 | 36.5 | 7.5, 10.7 |
| | Couriers for waves | 4 | 15.8, 14.2 | 35, 27 | 71, 62 | 32.2 | 7.6, 10.2 |
| | And for entries | 4 | 14.5, 14.1 | 30, 27 | 62, 63 | 31.2 | 7.6, 10.4 |
| | LZ4 | 4 | 14.4, 15.4 | 29, 29 | 61, 63 | 33.6 | 6.9, 10.4 |
| | Time slices of 0.3 ms for coordinators | 3 | 17.3, 16.9 | 35, 32 | 71, 70 | 32.0 | 6.9, 9.9 |
| | Or for stores | 3 | 17.8, 16.8 | 33, 33 | 71, 69 | 32.3 | 6.8, 10.2 |
| | Eleven cores for coordinators, not nine | 3 | 17.3, 15.7 | 35, 30 | 72, 65 | 33.4 | 7.0, 10.3 |
| | Only interactive reads through an idle leader | 3 | 20.7, 16.6 | 33, 26 | 59, 50 | | 7.5, 10.7 |
| | The entry does not wait for more timestamps | 3 | 18.0, 16.0 | 35, 31 | 72, 66 | 32.1 | 7.0, 9.8 |
| 2 | No change | 3 | 15.8, 14.3 | 28, 27 | 66, 58 | 32.0 | 6.7, 9.1 |
| | **Couriers, compressing elsewhere** and prefetching | 3 | 13.1, 12.3 | 24, 22 | 54, 50 | 24.3 | 7.2, 8.9 |
| | Those, with ticks of 4 ms | 3 | 11.1, 12.2 | 20, 25 | 47, 52 | 25.0 | 7.5, 9.1 |
| | with two groups | 2 | 12.5, 13.3 | 23, 25 | 55, 57 | 18.5 | 5.8, 7.9 |
| | with both | 2 | 11.9, 12.0 | 22, 23 | 51, 50 | 20.1 | 6.3, 8.2 |
| | with entries at once only to a majority | 3 | 12.7, 12.7 | 23, 23 | 51, 53 | 24.2 | 6.8, 8.9 |
| | with an entry every 0.3 of a tick | 3 | 12.1, 12.8 | 26, 24 | 53, 53 | 24.8 | 7.4, 8.7 |
| | with seats' commits sent ahead of the wave | 3 | 12.7, 15.3 | 23, 29 | 53, 59 | 25.6 | 7.3, 9.8 |
| | with the leader's round put off | 3 | 13.9, 13.3 | 26, 25 | 58, 56 | 24.4 | 7.2, 9.1 |
| 3 | One API thread, and prefetching | 3 | 15.7, 11.7 | 29, 21 | 64, 49 | 30.9 | 6.3, 8.5 |
| | Those, with four groups | 4 | 16.2, 11.6 | 29, 21 | 65, 51 | 37.3 | 7.5, 9.5 |
| | with **all reads through an idle leader** | 3 | 14.0, 11.7 | 22, 18 | 44, 39 | | 7.1, 9.2 |

| run | with `--own-ids` | medians | p99 | refused | the thread queues, % | cores |
|--:|---|---|---|---|--:|---|
| 4 | No change | 33.6, 33.8 | 103, 61 | 143, 114 | 40 | 8.1, 10.8 |
| | LZ4 | 26.7, 24.8 | 63, 52 | 120, 105 | 39 | 7.9, 10.2 |
| | Prefetching, which probably shows only the drift | 27.3, 23.8 | 61, 65 | 121, 110 | 40 | 8.0, 10.2 |
| | Eleven cores | 21.8, 21.0 | 55, 53 | 100, 98 | 35 | 8.6, 10.3 |
| | Doubled ticks | 23.8, 22.0 | 61, 58 | 107, 102 | 38 | 8.0, 10.2 |
| | A: those, no early writes, and clients that gather for 4 ms | 22.8, 22.8 | 54, 58 | 101, 96 | 36 | 7.9, 10.0 |
| | A, and **turns 0.7 ms apart** | 19.2, 20.1 | 41, 44 | 84, 92 | 20 | 8.1, 9.9 |
| 5 | A, and prefetching | 23.0, 22.7 | 53, 54 | 100, 93 | 36 | 8.3, 10.4 |
| | with **LZ4** | 24.4, 19.5 | 53, 44 | 102, 86 | 32 | 8.3, 10.2 |
| | with entries at once only to a majority | 22.6, 26.9 | 49, 57 | 98, 108 | 31 | 8.4, 10.8 |
| | with all ticks aligned | 24.3, 28.8 | 61, 78 | 113, 126 | 41 | 8.4, 10.1 |
| | with ticks only half as long again | 34.0, 38.6 | 108, 87 | 150, 135 | 45 | 8.8, 11.7 |
| 6 | A, prefetching, LZ4, bundles and one API thread | 17.7, 16.0 | 46, 32 | 82, 65 | 16 | 7.7, 9.8 |
| | with clients as they were | 15.7, 15.9 | 32, 34 | 69, 75 | 15 | 7.6, 9.7 |
| | with turns 0.7 ms apart | 17.3, 18.0 | 37, 37 | 80, 81 | 10 | 7.5, 9.9 |

### What was kept, with each part switched off

[This patch](a-lighter-leader-switches.patch) has the switches. The host was slower, and took the share of the cores that is given.

| run | variant | medians | p99 | refused | cores |
|---|---|---|---|---|---|
| 7. Three groups, 2% | All | 24.0, 14.3, 13.9 | 55, 27, 25 | 83, 47, 47 | 7.4, 9.6 |
| | None | 21.8, 15.0, 14.9 | 41, 28, 27 | 81, 59, 61 | 6.4, 9.0 |
| | Without the idle leader | 24.5, 14.1, 13.5 | 47, 27, 26 | 97, 60, 57 | 7.1, 9.0 |
| | Followers apply first | 31.1, 15.8, 15.0 | 54, 32, 33 | 86, 53, 50 | 7.3, 9.8 |
| | Without couriers | 24.1, 15.6, 17.8 | 58, 34, 31 | 84, 51, 56 | 7.2, 10.2 |
| | The core thread compresses | 13.9, 13.6, 14.4 | 31, 27, 28 | 50, 47, 48 | 7.5, 9.5 |
| 8. Two groups and ticks of 4 ms, 2% | All | 13.4, 12.9, 13.2 | 23, 21, 24 | 43, 41, 43 | 7.1, 9.5 |
| | None, with the usual ticks | 19.5, 15.6, 78 | 37, 30, 237 | 81, 64, 289 | 5.4, 8.9 |
| | Without the idle leader | 14.0, 13.7, 12.5 | 26, 25, 22 | 53, 55, 52 | 6.4, 8.2 |
| | Followers apply first | 14.6, 15.0, 17.0 | 26, 25, 34 | 46, 47, 53 | 7.2, 9.7 |
| | Without couriers | 19.2, 18.5, 30 | 32, 28, 173 | 54, 50, 262 | 6.7, 9.3 |
| | The core thread compresses | 13.8, 14.2, 167 | 23, 25, 404 | 43, 45, 474 | 7.1, 9.6 |
| 9. Two groups, 2% | All | 16.9, 16.6 | 39, 38 | 57, 56 | 7.3, 11.0 |
| | with ticks of 3 ms | 15.0, 23.0 | 28, 51 | 47, 73 | 7.3, 11.6 |
| 10. Own ids, 20% | All | 113, 56, 75 | 509, 209, 205 | 645, 254, 294 | 7.5, 11.9 |
| | None | 415, 156, 210 | 846, 481, 568 | 1,103, 578, 719 | 6.8, 12.2 |
| | Without LZ4 | 114, 102, 159 | 577, 277, 527 | 589, 376, 619 | 7.5, 11.9 |
| | Without the gap | 111, 125, 172 | 243, 321, 385 | 396, 475, 553 | 6.8, 10.8 |
| | Ticks stretched only as before, which here is as much | 74, 65, 37 | 223, 270, 179 | 300, 295, 221 | 7.4, 11.1 |
| | Without the idle leader | 84, 61, 35 | 263, 126, 144 | 341, 239, 185 | 7.6, 11.6 |
| 11. Groups as they open, 13% | All | 20, 45, 49 | 63, 126, 127 | 80, 157, 163 | 6.9, 10.6 |
| | None | 51, 25, 36 | 151, 53, 74 | 202, 97, 141 | 6.9, 9.6 |
| 12. Own ids, 12% | All | 57, 39, 38 | 260, 153, 155 | 339, 202, 212 | 7.8, 10.8 |
| | None | 110, 89, 136 | 272, 213, 351 | 382, 309, 495 | 7.2, 10.9 |

**The gains do not add up.** In run 7 all of them together take only 1 ms off the median, probably because the coordinators' nine cores are then nearly full. In run 11 the new code lost two pairs of three.
After run 10 the client was changed to single out no leader while its ids are spread, which was not timed.

### Whole runs on 16 cores

`peak.toml` with `--own-ids --rate-scale 0.5 --time-scale 0.15 --accounts 300000` on `brambleway`, in turns, with clean audits. The later build also has changes to the shards.
So short a run overstates the bytes, since each new file of a decision log is first filled with zeros.

| build | medians | p99 | refused | CPU, µs | bytes |
|---|---|---|---|---|---|
| `2e0bedf7` | 52, 84, 51 | 134, 221, 138 | 216, 343, 217 | 203, 221, 197 | 10,502, 10,483, 10,521 |
| `5678f623` | 28, 30, 38 | 93, 90, 119 | 132, 135, 173 | 211, 217, 217 | 12,532, 12,351, 12,309 |

So the time that is saved goes into more and smaller rounds, and the CPU time does not fall.
One more run had steered ids and TLS, at 0.35 of the peak. An open leader was killed, and the last group's leader and a shard's were paused. Nobody gave up, and the audit was clean.

## What lost

| option | why |
|---|---|
| Opening a fourth group earlier | No shorter waits on one machine, and two more cores. |
| Two open groups | It saves 2.4 cores at the same p99 on a quick host, but on a slower one both threads fill (run 9). |
| Entries at once only to a majority | 0.4 cores, nothing of the thread, and [one slow disk would hold up every commit](bundling.md). |
| LZ4 everywhere | It saves 4 µs, and writes about 900 bytes more. |
| One API thread | About 3 µs, but it would halve what HTTP and TLS can take. A second that sleeps until it is needed is the next thing to try. |
| Prefetching, short time slices, `SCHED_BATCH` for the API | Nothing that these runs resolve. |
| Followers that skip the bodies | Not built. It would save about 4 µs, none of them on the leader, and needs a new format for entries and archives. |

**Wrong guess.** We took the leader's thread for the limit on one machine. At 0.66 busy it is not: the coordinators' cores are, and then the tick.

**Not measured.** Several machines, the gain with TLS, and the highest rate. A first vote now comes back before the wave's last write, so shards [count as far away](pacing-by-distance-and-cores.md) only at a longer round trip.
