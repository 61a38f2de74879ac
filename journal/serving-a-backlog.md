# Serving a backlog

**Problem.** On separate machines at the peak of 81,000 a second, a stoppage of 5.5 s made 79,294 buyers give up, and a power cut 328,749. The backlogs were served at 94,000 to 150,000 a second,
by a cluster that did 187,000 in a surge. The Rust client had eight mechanisms for load, and [three of them](clearing-a-crowd.md) rested on a forecast of how long its crowd would last.

## Why a backlog was slower than a surge

A cluster's batches grow with the calls that are out, so what it serves depends on how long a queue it is allowed. Take a call to last 73 ms, and 1 ms more for each 256 that are out.
That fits both measured points: 81,000 a second at 107 ms, and 187,000 at about 270. It gives the rest, by calculation and not by a trace of those runs:

| what bounds the calls that are out | in ms | served a second |
|---|--:|--:|
| A surge: new calls fill the window | 250 to 270 | 181,000 to 187,000 |
| The pace, for 3 s after the backlog's peak | 232 | 175,000 |
| The pace from then on | 137 | **120,000** |
| A window that the coordinator has halved for excess | 125 | **106,000** |
| A crowd that is taken for hopeless | about 110 | **little over what comes** |

The excess came from the client too. It stopped counting a call after 500 ms, so a stoppage of 5.5 s sent eleven windows. And a standing crowd went oldest first until 750 ms before its timeouts,
so where buyers leave a little sooner than that, the spare capacity went to commits that nobody heard of.

## Decision

The client forecasts nothing. `crates/client/src/backlog.rs` has the order, and `flights.rs` the count.

1. **The call with least time left goes first.** New calls overtake only a crowd that formed while calls were being served. Those who waited through a stoppage keep their turn.
2. **A call in the last fifth of its timeout goes last.** It is not dropped.
3. **Old commits may fill two fifths of the window, and beyond that be twice the new calls.** So they fill it whenever new calls use a third of the capacity.
4. **A call counts until a later one has been served,** and for 500 ms at least. One stops counting in each sweep anyway, as a probe.
5. **New ids go where they would wait least** in the client, and then to the group with fewest calls.
6. Calls that were turned away come back at the rate of the window's *room*, and no longer of all of it.

Rescue, hopelessness, the estimate of a call's usual time, the spill over further groups and the resting of slow groups are deleted. [Resting](pacing-by-distance-and-cores.md) only changed which groups were open, and now all are.

### Oldest or newest first

With a capacity of *C* times the load, after a stoppage of 5.5 s:

| order | longest wait | newcomers wait in the client for |
|---|---|---|
| Oldest first | 5.5 s | 5.5 / (*C* − 1) s, which is 11 s at 1.5 |
| New calls first, then the oldest | 5.5 / (*C* − 1) s: buyers give up under 1.55 | No time |
| Newest first | 5.5 + 5.5 / (*C* − 1) s: buyers give up under 2.2 | No time |
| **The stoppage's own first, then new calls** | 5.5 / *C* / (*C* − 1) s, which is 7.3 s at 1.5 | 5.5 / *C* s, which is 3.7 s at 1.5 |

The last has one victim: a buyer who has waited through the stoppage and must call again, after a read or an abort. As a newcomer, that buyer would wait 9.2 s in all at 1.5.
The client cannot know such a call, except by its timeout. So the order is by time left.
**The runs on this page had a benchmark that gave each call what its buyer had left.** `transact` does not, so [that change was undone](corrected-checks/the-clients-backlog-without-a-forecast.md#review), and such buyers of the benchmark wait as newcomers.

## Each change by itself

`crates/client/src/driver/sales.rs` runs the real driver and the real windows before three groups of unequal speed, with the fit above at a tenth of the scale. Buyers come at 8,000 a second and leave at 10 s,
one in fifty makes two calls, and only what they hear counts. Each row leaves one rule out ([the switches](serving-a-backlog-switches.patch), on `41ee7769`).
Cells are the buyers who gave up, and the seconds until the slowest 5% stayed within 300 ms.

| | stoppage of 5.5 s, *C* = 1.5 | outage of 10 s, 1.75: those of its last 4 s and later | 3 times the load for 8 s, 1.75 | for 20 s, 1.5 | sold while a shard is away, of 64,000 |
|---|---|---|---|---|--:|
| The earlier client | 518; 11 | 19,935; 10 | 17,125; 11 | 240,379; 10 | 34,656 |
| **Now** | 0; 5 | 0; 11 | 31,513; 0 | 211,375; 0 | 62,762 |
| New calls always overtake | **9,203**; 2 | **6,422**; 8 | the same | the same | the same |
| They never do | 0; **12** | 0; 13 | 0; **15** | 142,775; **20** or more | **25,102** |
| By age, not by time left | **626**; 5 | **266**; 11 | 31,534; 0 | 211,384; 0 | 62,757 |
| Late calls keep their place | 0; 5 | 1,542; 13 | **53,999**; 0 | **242,342**; 0 | the same |
| A call counts for 500 ms | 0; 11 | 0; 7 | the same | the same | the same |
| Steering by calls outstanding | 0; 5 | 0; 12 | 31,156; **9** | 211,005; **3** | 62,346 |
| Repeats at the whole window's rate | 0; 5 | 0; 11 | the same | the same | **34,780** |

The count by itself saves no buyer here, since the model's leader does not suffer from excess. It takes the most calls in the cluster from 5,286 to 2,979. Rule 3 changes none of these cells: it is for lighter loads, below.
In the long surge, 25,762 commits went unheard before, and 935 now. The model does not reproduce the 79,294: its earlier client loses nobody to a stoppage of 5.5 s from *C* = 1.75 on.

Steering by calls in flight alone was argued and not built. With full windows, it would send every newcomer to the smallest window, which is the slowest group.

## On real processes

Six or eight cores of a machine whose other work took a third to two thirds of them, with data in memory. So trust the counts more than the times. One run each, in turns, with the same nodes. Every audit passed.
**The last column also has the benchmark's new timeouts,** which help the buyers who call again. Only the model tells the two apart, in its row "by age".

| scene | the earlier client | now |
|---|---|---|
| Three coordinators paused for 5.5 s, at 14,400 buyers a second | 20 gave up; p99 within 250 ms after 4.5 s | 0; 2.5 s |
| The same at 19,200 | 13,448; 13.5 s | 9; 9.5 s |
| A shard of `medium` away for 10 s, at 16,600 | 8,017; 2.7 s | 12,307; 1.7 s |
| `medium`, with three times 15,600 for 4.8 s: commits a second, and µs for each | 20,574; 167 | 19,954; 161 |
| There, gave up of those who came in it, and after it | 30,024 and 46 | 63,879 and 0 |
| There, the median wait in the 3 s after it | 8,245 ms | 359 ms |
| A calm 7,200 on `small`, twice: median, ms | 20, 19 | 16, 14 |
| There, the generator's µs for a checkout | 32.5, 32.0 | 31.1, 33.6 |

The nine were interactive buyers. The backlog was then in order of lateness, which put their later calls over a second behind their places. It is now in order of expiry, and that scene was not run again.

One pair of runs on 32 quiet cores had `surge.toml` at half its length. The earlier client committed 118,000 to 120,000 a second, and 111,402 who came after the surge gave up. With this one, and with reads sent to spares,
nobody did, but it committed **95,000 to 101,000**. The rows above do not reproduce that, and the windows were full. A slow spell of the disk and the spares' reads are both suspects. It was not traced.

The scripts ran on those eight cores, with the new timeouts too:

| script | verdicts |
|---|---|
| `overload-outlasts-a-pause-on-a-slow-disk` | Five passes in five runs |
| `slow-commits-keep-all-groups-open` | While other work left no core idle: **two failures**, in which buyers gave up even before the stoppage, and three without a verdict. A copy at half the rate failed too, with 3 cores left to it. Later, on `83f1c851` and a calmer machine, five passes in five |
| `jam-after-outage` | No verdict in two runs, which ran out of time. A shortened copy would have failed at the script's rate, which was about all that the cores could carry, and passed at two thirds of it |
| The search | Seed 3 recovered in 1 s. Seeds 2 and 4 did not recover. The earlier client took 5 s on seed 2 once, and once did not recover. It was not run on seed 4 |

The recorder's `buyers-give-up-after-a-pause` needs 32 cores, and was not run.

## The price

- **More of a surge's own buyers give up where its crowd could nearly be served.** The rescue put newcomers in their places. Pure oldest first saves still more, but makes everybody wait for seconds long after the surge.
- **A call that could be served only in the last fifth of its timeout is now often lost,** as in an outage of 9 to 10 s.
- **Near capacity, newcomers wait a whole window** of 250 ms for as long as the crowd lasts. Under the pace that was about half.
- After an outage of 10 s, those who came in its last 4 s are all served only from *C* = 1.75 on. At 1.5 the model loses 15,000 of them or later ones, where it lost 26,000.
  In the simulator, at 1.2 to 1.4, it lost 95 to 503 where the earlier client lost 13 to 191. That disk charges for a commit only afterwards, which favours sending many windows at once.

## What lost

**A window that is always full,** with no rule 3. Seed 3 of [the search](searching-for-collapses.md) then recovered in 7 s, against 4 s before, and 2 s with old calls held to 100 ms of the window. With rule 3 it took 1 s.
A fixed part alone starves the crowd wherever a call takes longer than that part, as on separate machines. So old calls may also be twice the new ones, which needs no estimate of any time.
That count is over the whole client. For each group, it paced the very groups from which newcomers had been steered away.

**Seed 2 is not mended.** Its crowd is of costly reads of one partition, which sheds the newcomers' reads too. Sending young repeats first did nothing. Holding old reads to an eighth of the window took their median from 250 ms to 14.

**Repeats at a quarter of their rate** mended the shard's outage as well as rule 6 does, but were slow to follow once it was back.
