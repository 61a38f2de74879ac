# Scale, after the commit path was rebuilt

## The questions

On one machine of 32 cores, `04af4c3d` buys 81,000 a second with a median of 16 ms, against 54 for `f7c2f21`. Its p99 is set by stalls of the one disk that
162 processes share, and the rate cannot go much higher before the cores run out. That leaves three questions that one machine cannot answer.

1. With a disk for each machine and a real round trip, what is the peak's p99, in turns with `f7c2f21`?
2. What is the highest rate, and which thread or link is full there? On one machine all the cores fill before any one thread does.
3. Do a power cut of every machine, a partition and a destroyed machine leave a clean audit, and does the cluster heal? Killing a process loses no unsynced write.

The smallest cluster that answers them is the one that the goal is stated for: 12 coordinators of 4 cores, 42 store machines of 2, and 3 generators of 8.

## First runs, of `04af4c3d`

The scripts are in [testing/spread](../../testing/spread/README.md). TLS and tokens were on, with 3 million accounts and 17 + 17 + 16 shards. The machines are virtual, and their network is
tunnels that run on their own cores. The hosts were crowded: the worst coordinator lost 1 to 2 of its 4 cores. Waits are in ms. Every audit that ran was clean.

| the peak, for 27 s | bought/s | p50 | p99 bought | p99 refused | bare round trip, p50 and p99 |
|---|--:|--:|--:|--:|--:|
| first | 81,241 | 34 | 114 | 162 | 2.9, 23 |
| second | 81,238 | 34 | 90 | 145 | 1.9, 16 |
| third | 81,241 | 30 | 87 | 133 | 2.0, 13 |

`ladder.toml`, one run:

| new buyers a second | commits/s | gave up | p50 | p99 bought | busiest coordinator thread | hottest payments leader |
|--:|--:|--:|--:|--:|--:|--:|
| 100,000 | 98,000 | 0 | 46 | 173 | 0.62 | 0.25 |
| 144,000 | 142,000 | 0 | 50 | 184 | 0.69 | 0.40 |
| 207,000 | 203,000 | 0 | 50 | 106 | 0.75 | 0.48 |
| 249,000 | 245,000 | 0 | 60 | 114 | 0.75 | 0.55 |
| 299,000 | 224,000 | 177,990 | 588 | | 0.80 | 0.56 |
| 430,000 | 213,000 | 71,392 | 1,180 | | 0.77 | 0.68 |

**Packets cost more than branches.** At the peak a decision leader took about 20,000 checkouts a second, and its machine sent 115,000 TCP segments a second. At three times the rate it was
125,000. We took that for a write to all 50 shards every millisecond, [which was wrong](../pacing-by-distance-and-cores.md#what-the-packets-were). Its machine spent as much CPU outside Ledgerline as inside.

| faults at the peak, one run for each line | gave up | worst second's p99 | audit |
|---|--:|--:|---|
| A decision leader's machine paused for 4 s; the catalog's leader, a decision leader and a store machine cut off for 5 s; a store machine paused for 4 s; then power lost by all 54 for 3 s | 0 | 5,654 | clean, 6.8 million ids |
| A decision leader's machine destroyed, and 10 s later a store machine | 0 | 424 | clean, 8.5 million ids |

After the destruction nobody acted. The coordinator's five replicas had been moved 32 s later, and the store machine's four 36 s after its own loss. That run's p99 was 65, and 118 for the refused.

### Our mistakes

- Three runs of `f7c2f21` at the peak, and its ladder, are void. Its `init` makes three coordinators unless it is told otherwise, whatever the number of hosts, so it ran on a quarter of them. It carried 53,000 to 57,000 a second.
- The first run with a power cut has no audit. `host.py` failed on process id files that the cut had emptied, and no node was started again.
- We gave the machines back before we saw that the generators' files had not been copied. The two runs with faults have only their summaries and the nodes' logs, and nothing by the second.

## The next questions

4. Questions 1 and 2 again, with twelve coordinators for `f7c2f21`, and question 3 with each second's waits, on the build that follows from the above.
5. Do twice the machines carry 1.7 times the rate, and what is full then? That needs 108. We expect the hottest payee's shard: it would fill at 450,000 to 550,000 a second.

## Second runs, of `2d603e10`

These had 54 other machines of the same kinds, and `f7c2f21` had twelve coordinators. Each build ran under its own generator. Every audit was clean.

**At the peak we are no quicker than `f7c2f21` here, and were slower in two pairs of three.** The runs are in their order. The last three columns are of the coordinators' machines.

| build | p50 | p99 bought | p99 refused | nodes' cores | most stolen from one machine | bare round trip, p50 and p99 |
|---|--:|--:|--:|--:|--:|--:|
| `2d603e10` | 25 | 65 | 109 | 6.1 | 0.5 | 2.2, 11 |
| `f7c2f21` | 30 | 79 | 126 | 9.4 | 1.0 | 4.0, 17 |
| `2d603e10` | 31 | 159 | 227 | 6.2 | 1.4 | 2.9, 17 |
| `f7c2f21` | 25 | 82 | 113 | 9.4 | 1.9 | 3.7, 23 |
| `2d603e10` | 31 | 128 | 168 | 6.0 | 2.0 | 2.7, 24 |
| `f7c2f21` | 21 | 56 | 88 | 9.3 | 0.9 | 3.1, 14 |

The hosts' noise differed between runs, so six runs prove little. But we suspect the open groups: a few leaders take all the load, and keep it when their machine loses half of its cores.
With 1.9 cores stolen, `f7c2f21` still had 82. Few groups save CPU on one machine, which is worth nothing where the other coordinators stand idle.

`ladder.toml`, one run each. Cells are commits a second in thousands, the p99 of those who bought, and how many gave up. The hosts took more from `f7c2f21`: up to 2.0 cores of a coordinator, against 0.7 from 120,000 up.

| new buyers a second | `f7c2f21`, 54 machines | `2d603e10`, 54 | `2d603e10`, 108 |
|--:|--:|--:|--:|
| 144,000 | 142; 132; 0 | 143; 71; 0 | 136; 231; 0 |
| 173,000 | 169; 187; 0 | 170; 71; 0 | 177; 218; 0 |
| 207,000 | 200; 2,026; 2,420 | 204; 80; 0 | 216; 286; 2 |
| 249,000 | 221; 9,973; 13,299 | 244; 89; 0 | 252; 467; 1 |
| 299,000 | 187; 6,766; 0 † | 294; 147; 1 | 259; none; 53,984 |
| 358,000 | | 223; 4,032; 0 † | 287; none; 320,081 |
| 430,000 | | | 322; none; 550,453 |
| 619,000 | | | 324; none; 1,052,213 |

† The last step, whose crowd was served after the load had ended.

- **On 54 machines the decision leaders' threads are full first**, at 0.86 of a core, with 156,000 TCP segments a second from the busiest machine. The busiest shard's leader was at 0.52.
- **More load still means fewer sales**: 223,000 a second at 358,000, after 294,000 at 299,000.
- **Twice the machines carried 1.1 times the commits, and no more without give-ups.** They had 24 coordinators and 17 + 34 + 16 shards. Their hosts were far more crowded:
  the worst coordinator lost 2 of its 4 cores, and a generator up to 3.7 of 8. The coordinators' bare round trip was 7 ms, and 41 to 53 at its p99. The busiest leaders were at 0.85 again, though the average group
  committed 14,000 a second and not 27,000. So a leader's cost follows the number of shards that it writes to more than its checkouts. This one run cannot tell that from the noise.
- **Our guess was wrong**: the hottest payee's shard was not the limit. It reached 0.73, as did a seats shard.
- 1,000,000 a second was not tried. More of these machines would not reach it until a leader sends fewer packets.

### Faults at the peak

One run has the first five, and another the last two. Each cell is the longest wait of anybody who arrived in that second or the next two. Without a fault, a second's longest was 140 to 1,000 ms.

| fault | longest wait, ms |
|---|--:|
| A decision leader's machine is paused for 3 s | 623 |
| The catalog's leader is cut off for 4 s | 679 |
| A store machine is paused for 3 s | 581 |
| A decision leader's machine and a store machine are cut off for 4 s | 700 |
| Every machine loses power, and the nodes start 4.5 s later | **36,722 gave up** |
| A decision leader's machine is destroyed | 754 |
| A store machine is destroyed, 6 s later | 470 |

So the goal of 500 ms is missed. The audits, of 6.8 and 5.9 million ids, were clean. After the destruction every group was whole again with nobody acting.

After the power cut, the catalog had a leader 3.1 s after the first node started, so sales stood for 7.6 s. In the first runs that took about 1.5 s of 5, and nobody gave up.
[One starved coordinator](../a-slow-machines-start.md) held the others up. We did not find out how much [the client's new order of service](../clearing-a-crowd.md) added.

The three clusters took 150 core-hours.

## The same build on one machine

At full size, in turns with `f7c2f21`: see [the figures](figures-of-earlier-builds.md#the-peak). Its worst seconds had p99s of 66, 445 and 64 ms, against 256, 134 and 204.
In the bad run the orders' syncs had a p99 of 41 ms, and 6 in the others, while the host took no CPU time. So [turns at the disk](../turns-at-the-disk.md) may not have removed every stall.

## The third questions

6. Which changes to a decision leader's packets, and to the choice of open groups, shorten the peak's waits and raise the highest rate? On one machine a packet costs a tenth as much,
   and no coordinator has cores of its own to spare, so each must be tried on the 54.
7. On the final build: questions 1 to 3 again. Can a shard be split, a store added and a host replaced at the full peak? One machine has no cores left for the copies at that rate.
8. The runs for question 6 showed shards' leaders that kept leading with half of their cores stolen. Does handing over shorten the waits? One machine's nodes are all robbed alike.

## Third runs

**A correction.** The counts of TCP segments above included the tunnels' own. A busy coordinator's machine sends under 20,000 packets a second, and its leader writes about once for each shard and wave.
So "packets cost more than branches" was a wrong guess. Questions 6 and 8 are answered in [the page on pacing](../pacing-by-distance-and-cores.md) and [that on robbed leaders](../a-robbed-leader.md).

**Growth at the peak**, in one run of a trial build with the pacing switches: a host was added in 0.3 s, a busy payments shard split in 14 s, a store added in 0.4 s, and a host removed in 6 s.
Nobody gave up, nobody in the run waited over 413 ms, and the audit was clean.

### On `a5a4be66`

These had 54 machines of the same kinds. Every audit was clean. The runs of the peak are in their order, and the last two columns are of the coordinators' machines.

| build | p50 | p99 bought | p99 refused | changes of leader | most stolen from one machine | bare round trip, p50 and p99 |
|---|--:|--:|--:|--:|--:|--:|
| `a5a4be66` | 26 | 71 | 115 | 16 | 2.1 | 2.7, 26 |
| `f7c2f21` | 26 | 108 | 136 | 0 | 2.1 | 3.5, 28 |
| `a5a4be66` | 25 | 59 | 107 | 14 | 1.1 | 2.4, 14 |
| `f7c2f21` | 30 | 102 | 139 | 1 | 1.3 | 4.1, 28 |
| `a5a4be66` | 28 | 78 | 122 | 22 | 1.1 | 3.0, 23 |
| `f7c2f21` | 24 | 90 | 121 | 0 | 1.7 | 3.0, 25 |

`ladder.toml`, one run. `f7c2f21`'s was not repeated.

| new buyers a second | commits/s | gave up | p99 bought |
|--:|--:|--:|--:|
| 144,000 | 141,000 | 0 | 92 |
| 207,000 | 204,000 | 0 | 129 |
| 249,000 | 245,000 | 0 | 137 |
| 299,000 | 286,000 | 4,170 | 1,888 |
| 358,000 | 265,000 | 206,326 | |
| 430,000 | 226,000 | 444,737 | |

**The highest rate did not rise, and the waits on the way are longer** than `2d603e10`'s, which had other hosts. Commits still fall under overload. The decision leaders' threads were then 0.9 busy, and the hottest payments leader's 0.76.
Votes took 1.8 s at the p99 and 2 ms at the median, so some shard's queue jams as well. That may be [the jam seen after a pause](../bugs/buyers-give-up-after-a-pause.md#a-jam-at-half-the-peak). 1,000,000 a second was not tried.

One run at the peak had all these faults, and nobody gave up. Its audit, of 7.7 million ids, was clean, and every group was whole by then with nobody acting.

| fault | longest wait, ms |
|---|--:|
| The first coordinator's machine is paused for 3 s | Not recorded: it fell in the warm-up |
| The machine of the catalog's preferred leader is cut off for 4 s | 578 |
| The second coordinator's machine and a store machine are cut off for 4 s | 1,111 |
| Every machine loses power, and the nodes start 2 to 3 s later | 5,087 |
| The third coordinator's machine is destroyed | 480 |
| A store machine is destroyed, 7 s later | 500 |

That outage was shorter than the one after which 36,722 gave up, so the two cannot be compared. These three clusters took 102 core-hours.

## The fourth questions

9. A shard's queue [starved its hottest keys](../bugs/buyers-give-up-after-a-pause.md), and that is fixed. Was it why commits fell by a fifth above 286,000 a second? One machine runs out of cores at half that rate.
10. A decision leader now leaves its writes and its compression to other threads. On one machine those compete for the same cores. What does it gain where a coordinator has four of its own, and a write goes through TLS and a real interface?
11. Do a power cut of all machines, a partition and a destroyed machine still leave a clean audit? Only a real loss of power drops what a process had not synced.

## Fourth runs

One cluster of the same 54 machines ran all of these, in this order, for 52 core-hours. Every audit was clean.

`ladder.toml`, one run of each build. Its steps last 5 s, so the last one's crowd is served after the load has ended.

| new buyers a second | `ab39d0c6`: commits/s | gave up | p99 bought | `2e0bedf7`: commits/s | gave up | p99 bought |
|--:|--:|--:|--:|--:|--:|--:|
| 100,000 | 98,000 | 0 | 95 | 99,000 | 0 | 97 |
| 120,000 | 118,000 | 0 | 92 | 118,000 | 0 | 106 |
| 144,000 | 142,000 | 0 | 96 | 144,000 | 0 | 136 |
| 173,000 | 172,000 | 0 | 127 | 169,000 | 1 | 143 |
| 207,000 | 203,000 | 1 | 159 | 191,000 | 50,195 | |
| 249,000 | 243,000 | 0 | 210 | 207,000 | 138,896 | |
| 299,000 | 282,000 | 21 | 606 | 195,000 | 543,741 | |
| 358,000 | 285,000 | 127 | 7,832 | 219,000 | 300,549 | |
| 430,000 | 306,000 | 0 | 6,651 | 228,000 | 225,454 | |

- **Question 9: more load no longer meant fewer sales.** 149 gave up, all of them interactive, against 1,258,836. The oldest lock was 0.4 s old, against 3.7. The two builds differ in more than that fix.
  The earlier nodes collapsed two steps sooner than in the third runs, on other hosts, so one ladder says little about where a collapse begins.
- **The highest rate hardly moved**, and the resource that is full is still the decision leaders' core threads, at 0.87 to 0.89. Their machines used at most 2.8 of 4 cores, and the nodes only 17 of the 30 that were busy in all: the tunnels run there too.
  The hottest payee's leader was at 0.68. The generators ran 14 and 39 ms late in the last two steps. 1,000,000 a second was not tried.

The peak for 27 s. The round trips are the coordinators', for 25 s that overlap most of the load.

| build | p50 | p99 bought | p99 refused | changes of leader | most stolen from one machine | bare round trip, p50 and p99 |
|---|--:|--:|--:|--:|--:|--:|
| `ab39d0c6` | 34 | 90 | 134 | 14 | 2.3 | 3.2, 26 |
| `f7c2f21` | 44 | 208 | 245 | 0 | 2.0 | 5.4, 53 |
| `ab39d0c6` | 35 | 88 | 138 | 1 | 0.3 | 2.5, 16 |
| `f7c2f21` | 44 | 104 | 171 | 0 | 0.4 | 3.9, 19 |
| `ab39d0c6` | 35 | 76 | 137 | 1 | 0.3 | 2.4, 11 |
| `f7c2f21` | 40 | 91 | 156 | 0 | 0.5 | 4.8, 21 |

**Question 10: no gain shows in the waits.** The median ratio of p99s to `f7c2f21`'s is 0.83, and was 0.66 in the third runs. The two later builds did not take turns at the peak, so a loss is not ruled out.
In the second run of `ab39d0c6` a decision took 13 ms at the median to come back from the log, though a sync took 0.8 and a round trip 2.5. That is the next place to look.

**Question 11.** One run at the peak had all these faults. Nobody gave up, its audit of 8.3 million ids was clean, and every group was whole afterwards with nobody acting.

| fault | longest wait, ms |
|---|--:|
| None | 180 to 384 in each second |
| The first coordinator's machine is paused for 3 s | 244, so it may not have been leading |
| The machine of the catalog's preferred leader is cut off for 4 s | 670 |
| The second coordinator's machine and a store machine are cut off for 4 s | 828 |
| Every machine loses power, and the nodes start 2 to 3 s later | 6,819 |
| The third coordinator's machine is destroyed | 713 |
| A store machine is destroyed, 7 s later | 621 |

So the goal of 500 ms is still missed.

## The fifth questions

12. Twice the machines carried only 1.1 times the commits, but that run had the shards' jam, which is fixed. Do they now carry 1.7 times, and what is full then? One machine runs out of cores at a third of that rate.
    It needs a ladder on the 54, and one on 108 straight after it.
13. Start-up, reads' routes and the growth of logs have changed. Questions 1 and 11 again, on the 54 that question 12 needs anyway.

## Fifth runs

One cluster of 54 ran these, in this order, and every audit was clean. It took 132 core-hours, and **stood idle for about half of that**, between runs.
Its hosts were the most crowded yet: the worst coordinator lost over 2 of its 4 cores nearly throughout, and the worst store machine over 1 of its 2.

| the peak for 27 s | p50 | p99 bought | p99 refused | changes of leader | most stolen from one coordinator | bare round trip, p50 and p99 |
|---|--:|--:|--:|--:|--:|--:|
| `aedfa938` | 42 | 105 | 164 | 10 | 2.1 | 3.9, 31 |
| `f7c2f21` | 74 | 393 | 548 | 0 | 2.4 | 6.4, 67 |
| `aedfa938` | 44 | 102 | 159 | 15 | 2.4 | 5.3, 30 |
| `f7c2f21` | 70 | 205 | 306 | 0 | 1.5 | 7.7, 40 |
| `aedfa938` | 49 | 112 | 174 | 8 | 2.2 | 4.4, 26 |
| `f7c2f21` | 68 | 363 | 419 | 0 | 1.8 | 7.1, 39 |

The medians' ratio is 0.29, which meets the goal of a third. But our own p99 is worse than in the fourth runs, whose ratio was 0.83. So this shows that `f7c2f21` suffers more from crowded hosts, and no gain.

Then four runs of `ladder.toml`, the last two at 0.694 of its rates. Cells are commits a second in thousands, and how many gave up.

| new buyers a second | `aedfa938` | `a1c49abf` | `fbbd0de3` | `fbbd0de3` without `a539935a` |
|--:|--:|--:|--:|--:|
| 120,000 | 121; 0 | 118; 0 | 119; 0 | 119; 0 |
| 144,000 | 135; 6 | 142; 0 | 139; 0 | 141; 0 |
| 173,000 | 146; 7,461 | 168; 0 | 171; 0 | 170; 0 |
| 207,000 | 215; 30,179 | 204; 1 | 201; 2 | 197; 1,937 |
| 249,000 | 168; 380,498 | 237; 191 | 242; 8,009 | 196; 72,629 |
| 299,000 | 231; 332,996 | 228; 244,160 | 225; 34,725 † | 205; 60,732 † |
| 358,000 | 236; 156,833 | 221; 542,567 | | |
| 430,000 | 241; 5,572 † | 214; 622,098 † | | |
| The generators' hosts took | 18% | 20% | 9% | 3% |

† The last step.

- The first ladder looked like a regression, so we made the other three, for a question that had not been written here first. We suspected [the gap between a shard's turns](../fewer-wake-ups.md), but the build without it did no better.
  Two runs of nearly the same nodes differ by more than the builds do, so a loss since `a1c49abf` is neither shown nor ruled out.
- **Under overload many buyers give up again**, with `a1c49abf` too, whose predecessor lost only 149 in the fourth runs. So the answer to question 9 held only on those hosts.
- In the first two ladders the decision leaders' threads were again the fullest, at 0.85 to 0.90. The busiest payments leader reached 0.82 and 0.67.
- **Question 12 was not tried.** With the same nodes' limit moving by a factor of 1.4 between runs, 108 machines could not have shown one of 1.7.

**Question 13.** One run of `fbbd0de3` at the peak had all these faults. Its audit of 7.7 million ids was clean, and every group was whole afterwards with nobody acting.

| fault | longest wait, ms |
|---|--:|
| None | 189 to 511 in each second |
| The machine of the catalog's preferred leader is cut off for 4 s | 730 |
| The second coordinator's machine and a store machine are cut off for 4 s | 688 |
| Every machine loses power, and the nodes start 3 to 6 s after the first | **347 gave up** |
| The third coordinator's machine is destroyed | 622 |
| A store machine is destroyed, 7 s later | 338 |
