# Where the time goes

## One machine

The peak on 32 cores [between the disk's slow spells](slow-spells-of-the-host.md), where the median is about 27 ms. These are means in ms, from two seconds of marks that the nodes left at each step.
Each column is of one run, and their builds were an hour's commits apart. Votes and the timestamp take about 4 beside the parcel, and so add nothing.

| step | on the disk | in memory | of which, on the disk |
|---|--:|--:|---|
| Until the wave, as half a tick | 4.4 | 3.2 | |
| The parcel is packed | 2.3 | 1.8 | Zstandard 1.3. Coding, and the leader's next turn, 0.5. The last entry's sync 0.5 |
| It is sealed on ten | 4.8 | 2.4 | A follower's two syncs take 1.3 and 0.9, its last frame 0.4, and three wake-ups 0.4 |
| The entry is packed, and sealed on seven | 4.6 | 2.3† | Two syncs of 1.2 and 0.9 |
| The tally | 5.2 | 2.8† | Two syncs of 1.6. The way there takes 0.5, the shard's leader 0.5 more, and the way back 0.4 |
| The client, the API and the leader's other turns, by subtraction | 6 | 5 | |
| **The median checkout** | **27** | **17** | |

† A median, from the leader's histogram.

The disk accounts for 10 ms, and no other step for more than 5 or so. The two leaders' core threads run for 0.85 to 0.9 of the time, and the shards' leaders queue for a core for longer than they run.

## The questions

One machine cannot say where a user's cluster spends its time, since there 162 processes share one disk and 28 cores, and a round trip costs nothing.

1. At full size, on twelve coordinators of 4 cores and 42 store machines of 2, how far is a checkout from the least time that their network and disks allow? Which step holds the rest, and is it slow everywhere or on a few machines?
2. What fills first above the peak?
3. Groups of twelve have never lost a zone, or all power, on real machines. What do buyers then wait, and is the audit clean?
4. After the commit path has changed: the same, with coordinators of 8 cores, up to 500,000 a second.
5. Leaders are now spread, a follower of many groups has longer ticks, and a hot partition's excess is turned away. Only the simulator has shown those gains. Do they lift the ceiling of 210,000, and what fills next?
   Is the peak's p99 a third of c05bddb9's on the same machines, and do a zone's loss and a power cut go better?

## Before the commit path changed: `49f7b9cc`

The whole of `workloads/peak.toml`, with 30 million accounts, `init`'s defaults, three zones and TLS, on those 54 machines and two generators. One run, with a clean audit.
The machines are virtual, on crowded hosts, and their network is tunnels that run on their own cores. Waits are in ms, and the nodes' own are up to an eighth too high.

**It bought 81,217 a second and nobody gave up. The typical checkout took 107, where the limit is about 25.** The slowest 1% of winners took 259, and of losers 417.
The limit is this protocol's seven round trips in a row, at the measured bare median of 3, and its four syncs at 1. A protocol with only the brief's promises would need three and one, so 10.

A checkout is a single request, so each step has its typical time and its slowest 1%. The next columns rank the machines that took the step by their own slowest 1%.

| step | limit | typical | slowest 1% | half of the machines | 90% | the last | what it waited for |
|---|--:|--:|--:|--:|--:|--:|---|
| Client and API, by subtraction | 3 | 17 | | | | | The leader's turns, and a generator that ran 14 late at its p99 |
| Until the first vote | 3 | 15 | 74 | 74 | 74 | 74 | The wave, 3.8 of it, and the leader's turns |
| Until the last | 0 | 2.6 | 57 | 57 | 90 | 90 | The slowest shard, and a second round for contended seats |
| Timestamp | 6 | 20 | 45 | 45 | 57 | 57 | Two rounds among the coordinators |
| Until its entry | 0 | 3.3 | 20 | 23 | 25 | 25 | The tick |
| Replicated on seven | 5.5 | 29 | 61 | 61 | 82 | 82 | The leader's 200 MB/s to eleven followers |
| Tally | 7.5 | 16 | 41 | 37 | 53 | 53 | Two round trips and two syncs |
| *One sync of a decision log* | 1 | 1.0 | 18 | 9 | 23 | 57 | |
| *One sync of a seats log* | 1 | 1.0 | 25 | 11 | 49 | 229 | |
| *A bare round trip from a coordinator* | | 3.5 | | 37 | 41 | 95 | |

| % of a machine's time, in the timed minute | coordinators: half | 90% | highest | stores: half | 90% | highest |
|---|--:|--:|--:|--:|--:|--:|
| Cores computing in the nodes | 12 | 26 | 26 | 9 | 14 | 18 |
| Cores in the nodes' calls to sockets and files | 5 | 8 | 9 | 4 | 6 | 6 |
| Cores in other programs, mostly the tunnels | 20 | 30 | 30 | 12 | 16 | 17 |
| Cores taken by the hypervisor | 7 | 21 | 59 | 6 | 27 | 43 |
| Cores idle | 46 | 57 | 73 | 63 | 74 | 80 |
| Its busiest thread at work | 46 | **81** | **82** | 12 | 17 | 20 |
| Its disk at work | 38 | 54 | 72 | 9 | 22 | 34 |
| *MB/s sent* | 1.5 | **164** | **204** | 1.9 | 6.5 | 11 |

`testing/spread/shares.py` made the second table, and the benchmark's `--json` the first. The last column of the first is an inference from the second.

- **The machines mostly waited, for four threads.** Only the four decision leaders were busy, and every step that passes through one takes three to five times its limit. So the cure is less for a leader to do and send, and more leaders.
- **The last ones were slower machines, and had no more work.** The coordinator with the slowest syncs and round trips lost 59% of its cores to the hypervisor, and took 0.4 of the mean's syncs. A majority leaves such a member out, so the tail beyond 90% adds little.
- **One machine of 32 cores**, with a quick disk, had a median of 45 and p99s of 112 and 170 on `0b5e2165`. There the machine is busy: it wrote 975 MB/s, which kept the disk 98% busy, and 23 threads queued for a core.

### Pushed further

| new buyers a second, in `ladder.toml` | 58,000 | 70,000 | 84,000 | 100,000 | 120,000 | 173,000 | 249,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Commits a second | 57,000 | 68,000 | 80,000 | 91,000 | 94,000 | 112,000 | 103,000 |
| Median | 107 | 113 | 170 | 308 | 854 | 1,104 | 7,758 |
| Gave up, in 4 s | 0 | 0 | 0 | 20 | 50,173 | 242,327 | 225,841 |

The ceiling is about 105,000, with the leaders' threads at 0.87, each sending 250 MB/s, while the stores are 64% idle.

**With so little room, any failure at the peak is an overload.** One run had these faults, and a clean audit of 5.2 million ids. In all, 727,948 gave up.

| fault | the worst second's median | afterwards |
|---|--:|---|
| The first coordinator's machine is cut off for 4 s | 1,690 | Over 1% of buyers gave up in every second, until the next fault |
| A zone is cut off for 6 s | 9,531 | Likewise. Sales stayed near 72,000 |
| Every machine loses power, and the nodes start 3 to 5 s after the first | They gave up | The median was 378 within 2 s of the last start, but the p99 was over 1 s for 11 s more |

Five of that cluster's nineteen minutes were wasted. A wiped cluster would not form, because its nodes' witnesses in `/dev/shm` rightly showed that their disks had been lost.

## After: `53b7e7af`

That build has eleven groups, parcels, value logs and timestamps in one round. The coordinators had 8 cores instead of 4, there were five generators, and the hosts were others. So **this is no comparison in turns.** One run of each, and every audit was clean.

**The whole peak: 81,312 a second, nobody gave up, and the typical checkout took 77, where the limit is about 31.** The slowest 1% of winners took 150, and of losers 279.
The limit is now six and a half round trips, at these hosts' 4.5 for coordinators and 3.1 for stores, and four syncs at 1.2.

| step | limit | typical | slowest 1% | half of the machines | 90% | the last | what it waited for |
|---|--:|--:|--:|--:|--:|--:|---|
| Client and API, by subtraction | 4.5 | 8 | | | | | |
| Until the first vote | 3 | 10 | 49 | 45 | 49 | 53 | The wave, 2.8 of it |
| Until the last | 0 | 4.6 | 49 | 49 | 49 | 53 | The slowest shard, and contended seats |
| Timestamp, and the rest of the parcel | 6.5 | 18 | 41 | 41 | 45 | 53 | The parcel |
| *A parcel is on ten, counted from the wave* | 7 | 25 | 53 | 49 | 57 | 82 | The tenth member, while two lost over 40% of their cores |
| Replicated on seven | 7 | 16 | 33 | 31 | 37 | 49 | Followers' turns and syncs |
| Tally | 10 | 16 | 31 | 29 | 37 | 49 | Two round trips and two syncs |

| % of a machine's time, in the timed minute | coordinators: half | 90% | highest | stores: half | 90% | highest |
|---|--:|--:|--:|--:|--:|--:|
| Cores computing in the nodes | 11 | 13 | 17 | 12 | 17 | 24 |
| Cores in the nodes' calls to sockets and files | 7 | 8 | 8 | 6 | 9 | 10 |
| Cores in other programs, mostly the tunnels | 19 | 21 | 22 | 22 | 28 | 31 |
| Cores taken by the hypervisor | 11 | 41 | 46 | 7 | 31 | 47 |
| Cores idle | 47 | 55 | 57 | 47 | 57 | 65 |
| Its busiest thread at work | **70** | **79** | **80** | 16 | 21 | 26 |
| Its disk at work | **79** | **91** | **93** | 25 | 40 | 57 |
| *MB/s sent* | 42 | 83 | 92 | 2.5 | 6.9 | 7.0 |

- **The work is now spread, and mostly fixed.** The cluster made 45,000 syncs a second, where four groups made 9,700. A core thread is 70% busy with a tenth of the load, because it follows every open group's ticks.
- **A parcel waits for the tenth of twelve**, so it no longer leaves the slow machines out, and it is the longest step. On these hosts it hides what the shorter timestamp gained.
- The last leader in every step was one machine, with a tenth of the usual work: it had handed its group over.

### Pushed further

| new buyers a second, on a fresh cluster | 100,000 | 120,000 | 144,000 | 173,000 | 207,000 | 249,000 | 299,000 | 430,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Commits a second | 100,000 | 118,000 | 142,000 | 168,000 | 196,000 | 213,000 | 207,000 | 207,000 |
| Median | 120 | 114 | 131 | 161 | 215 | 281 | 658 | 4,159 |
| Gave up, in 5 s | 0 | 0 | 1 | 2 | 1,356 | 110,520 | 453,891 | 373,259 |

**The ceiling doubled, to about 210,000, which is far from 500,000.** The generators' hosts took 23% of their cores, and from 249,000 they ran over a second late.
An earlier ladder, on the cluster that still held the peak's 30 million accounts, **jammed at 120,000**, and 4.9 million gave up. What stands in the way:

1. **One payments shard, probably.** In both ladders the p99 of votes went to 1 or 2 s while their median stayed at 10, and commits were refused as busy. In the earlier one, the hottest payee's leader had moved off a robbed machine to one of two cores
   that led two other shards. That machine was 96% used, and the leader's thread ran for 0.37 of the time and queued for 0.57. The later ladder has no record of the machines, whose recorders the power cut had ended.
2. **[Leaders pile up](bugs/leaders-pile-up.md).** After the later ladder, four coordinators led all eleven groups, and one of them five.
3. **The coordinators' core threads**, at 0.8 from 120,000 on. Their sockets moved to a thread of their own and back 160 times in two minutes, so that switch flaps.

| fault at the peak | the worst second's median and p99 | afterwards |
|---|--:|---|
| The first coordinator's machine is cut off for 4 s | 104, 408 | Nothing showed, so it may no longer have been leading |
| A zone is cut off for 6 s | 965, 1,981 | Nobody gave up. Its return had a p99 of 2,326 |
| Every machine loses power, and the nodes start some seconds later | 6,774; 91,048 gave up | The p99 was over 1 s until 20 s after the cut |

So the first two no longer overload the cluster, but a zone's loss misses the goal of one second, and a power cut that of five. The two clusters took 103 core-hours.

## With spread leaders and long ticks: `216e7e44`

Twelve coordinators of 8 cores, 42 store machines of 2 and six generators, with three zones, TLS and 3 million accounts. Each figure is from one run. `216e7e44` was built without LTO. The cluster took 110 core-hours.

| the whole peak | bought a second | gave up | median | p99 of winners | of losers | worst second |
|---|--:|--:|--:|--:|--:|--:|
| `c05bddb9` | 81,278 | 0 | 67 | 157 | 260 | 389 |
| `e2313526` | 81,272 | 0 | 53 | 107 | 290 | 768 |
| `216e7e44` | 81,274 | 0 | 51 | 97 | 191 | 232 |

**That is 0.6 of the release's p99, and the goal was a third.** The hosts were quieter than before, which helps the release most. The losers' figure includes buyers who read first: the others had 128.

| new buyers a second | 100,000 | 120,000 | 144,000 | 173,000 | 207,000 | 249,000 | 299,000 | 358,000 | 430,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Commits a second | 98,000 | 121,000 | 141,000 | 171,000 | 206,000 | 242,000 | 270,000 | 212,000 | 238,000 |
| Median | 66 | 70 | 67 | 72 | 86 | 93 | 171 | 981 | 366 |
| p99 of winners | 125 | 152 | 165 | 186 | 206 | 237 | | | |
| Gave up, in 5 s | 0 | 0 | 0 | 0 | 1 | 0 | 50,890 | 359,025 | 321,865 |

**It carried 244,000 purchases a second, where `53b7e7af` carried 168,000, and topped out near 270,000 commits.** The audit was clean. In the ladder of `e2313526` the coordinators' core threads rose from 0.74 to 0.87, and the
busiest payee's leader stayed under 0.67, so the coordinators fill first. Leaders still hand over often, and two machines ended with two groups each.

### Aborts that starved

`e2313526` failed the ladder's audit, with locks older than 5 s. At 146,000 a second its losers and readers waited 1 to 3 s, and its winners did not. No simulated run had shown that.

- **The clue:** the attempts that held old locks each lacked one branch, usually the seat, and belonged to the busiest machine.
- **Wrong guesses:** a lost branch, a stalled socket, and a group's share of a shard's room. Sampling the sockets and logging each wait at the shards ruled them out.
- **The cause:** the missing branch had been refused, and the abort waited for a round of confirmation. Among many groups a tick had one round, and it was counted for the node. Where a node led two groups, the first took it in every tick in which it had an abort.
  Each leader now has its own.

| fault at the peak | the worst second's p99 | afterwards |
|---|--:|---|
| A zone is cut off for 18 s, on `e2313526` | 1,229 | Nobody gave up. About 300 while it was away, and 914 on its return |
| Every machine loses power, and the nodes start 4 s later | 8,787 gave up | The p99 was over 1 s until 11 s after the start |

Both audits were clean. Both faults go better than on `53b7e7af`, and both still miss their goals.
