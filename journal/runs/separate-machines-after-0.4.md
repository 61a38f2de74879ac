# Separate machines, after 0.4

## The questions

On one machine 162 processes share a disk and a round trip costs nothing, so it cannot answer these. Twelve coordinators of 4 cores and 42 store machines of 2 are the smallest cluster that has the default layout and carries the peak.

1. How many busy decision groups suit twelve machines, at the peak, beside an archiver and at the ceiling: 3, 6 or 11?
2. What do long ticks, lending, a spared catalog and the core thread's priority each gain there? What does a follower's thread do?
3. What would removing parcels cost there?
4. After the changes, in turns with 0.4 on the same machines: the peak, with own ids and beside an archiver. Does anybody give up after a stoppage of 5.5 s, or after a power cut?

Every cluster below had `init`'s defaults, three zones, TLS, fifty shards and three generators of 8 cores. The machines are virtual, on crowded hosts, and their network is tunnels that run on their own cores.
Each cluster got other hosts, whose processors differ by up to a factor of two, so **only figures of one cluster can be compared.** Waits are in ms.

## How many groups

These runs were not audited. They had `ac48ea78` with [switches](../long-ticks-on-separate-machines-switches.patch), without LTO, and a million accounts. The hosts were slow: the coordinators' bare round trips were 4 to 7, and three of them lost over a quarter of their cores.

A cluster of eleven groups had its ids confined to the first few, for three turns of 3 to 5 s each. A cell is the median of those seconds' medians.

| busy groups | 3 | 6 | 11 |
|---|--:|--:|--:|
| The peak | 846, at 62,000 commits a second | 163 | 198 |
| The same, without parcels | 440, at 60,000 | 212 | 276 |
| The peak in a calmer run, with no turn of three | | 133 | 144 |
| Beside an archiver | | 142 | 180 |

Four groups had 153 in a run in which six had 126, and eight had 151 beside the archiver. In the first two rows each turn of three left a backlog to the next.
Then a new cluster of each size had one ladder, with `--own-ids` and 4 s at each rate:

| new buyers a second | 10,000 | 40,000 | 83,000 | 105,000 | 130,000 | 160,000 |
|---|--:|--:|--:|--:|--:|--:|
| Six groups: median | 78 | 131 | 174, 192 | 259 | 618 | 403 |
| Commits a second | 10,000 | 40,000 | 78,000 | 94,000 | 100,000 | 132,000 |
| Eleven: median | 78 | 124 | 196, 173 | 231 | 432 | 353 |
| Commits a second | 10,000 | 40,000 | 79,000 | 94,000 | 100,000 | 110,000 |

**Three leaders cannot carry the peak there, and six are no worse than eleven at any rate,** with half of the syncs. On quicker machines eleven may reach a higher ceiling: that was not measured.
From the peak's rate up, thousands gave up in most of those runs, with no fault. With `343e2fca`'s admission one did in each of two runs of three minutes, on other hosts.

Without parcels the logs wrote 720 MB/s in place of 450. That cost a third in the run above, nothing in the calmer one, and 4% of the median and 10% of the p99 in [the most careful trial](../long-ticks-on-separate-machines.md#the-trials).

## In turns with 0.4

`ee2b38bd` has six groups, [long ticks and loans](../long-ticks-on-separate-machines.md), and the new admission and client. It and `e3bb3c84` were built with LTO, and each drove its own nodes. All of the runs from here on had the same machines.
**Every audit was clean, and nobody gave up except where it says so.** Each of these had a new cluster, 3 million accounts and 24 s at the peak. The generators ran under 3 ms late.

| in the order of the runs | median | p99 of winners | of losers | syncs a second | logs, MB/s | most taken from a coordinator |
|---|--:|--:|--:|--:|--:|--:|
| 0.4 | 70 | 126 | 258 | 40,000 | 508 | 39% |
| `ee2b38bd` | **47** | 102 | 172 | 19,000 | 419 | 3% |
| 0.4, with own ids | 68 | 149 | 252 | 38,000 | 483 | 4% |
| `ee2b38bd`, with own ids | 63 | **7,125** | **7,434** | 14,000 | 454 | 33% |
| 0.4, beside an archiver | 82 | 176 | 317 | 28,000 | 790 | 43% |
| `ee2b38bd`, beside an archiver | 59 | 125 | 213 | 17,000 | 426 | 47% |
| `ee2b38bd`, the whole peak, as below | **51** | 122 | 199 | 19,000 | 431 | 42% |
| *After the faults, on noisier hosts:* | | | | | | |
| `ee2b38bd`, with own ids | 79 | 248 | 336 | 15,000 | 444 | 41% |
| `ee2b38bd`, beside an archiver | 85 | 188 | 305 | 16,000 | 416 | 35% |
| `ee2b38bd` | 76 | 167 | 265 | 15,000 | 422 | 20% |
| 0.4, with own ids | 80 | 181 | 297 | 36,000 | 477 | 17% |

**The aim of 55 and 200 was met in the first ten minutes, and missed later.** The four adjacent pairs' medians were 0.67, 0.93, 0.72 and 0.95 of 0.4's, and the hosts moved one build's by more than that.
Beside an archiver the median was 16% and 12% above that of the next run without one, where the aim was a tenth. Two pairs cannot tell that from the drift. The archiver began with an empty cluster, so it copied no large base.

### Two groups on one machine

In the first run with own ids, one leader's machine lost half of its cores. It handed its group to a coordinator that led one already, though five led nothing.
That one then had 27,000 checkouts a second, and its thread ran or queued for 0.93 of the time. Buyers waited up to 9.1 s. It passed the group on after 8.2 s, since a stand-in waits that long before it spreads its load.

**With eleven groups a machine could carry two, and with six it cannot,** which the choice of six had not weighed. Own ids cannot be steered away. We did not find out why that heir was chosen. A leader picks among the followers
that have lately answered it, and this one's answers were late. This is not fixed.

### The ceiling

One ladder each, with 4 s at each rate. 0.4's coordinators had a bare round trip of 4.4 just after its ladder, and the others 2.1, so the medians favour `ee2b38bd`.

| new buyers a second | 10,000 | 40,000 | 100,000 | 130,000 | 160,000 | 200,000 | 240,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.4: median | 44 | 89 | 117 | 160 | 183 | 242 | 526 |
| Commits a second | 11,000 | 41,000 | 95,000 | 127,000 | 155,000 | 190,000 | 197,000 |
| `ee2b38bd`: median | **51** | 69 | 98 | 107 | 110 | 226 | 541 |
| Commits a second | 11,000 | 40,000 | 100,000 | 129,000 | 155,000 | 191,000 | 193,000 |

The ceiling is the same with six groups. One buyer gave up, on 0.4. **A light load is slower,** with 18,000 syncs a second in place of 11,000, since 0.4 opened few groups for it.

## Where the time goes

The whole of `workloads/peak.toml`, with 30 million accounts, once for each build. 0.4's run was on other and slower hosts, so read each against its own limit.

**`ee2b38bd` bought 81,283 a second, and the typical checkout took 51, where the limit is about 17. 0.4 took 107, where it was 27.** So that is 3 times the limit in place of 4, and the aim is 2.
The limit counts this protocol's hops at the bare median round trips, and four syncs at their medians. Those were 2.4 for coordinators and 2.0 for stores, and syncs of 0.7 and 0.8. 0.4's were 3.7, 3.0, 1.5 and 1.2.
The last three columns rank the leaders by their own slowest 1%. With six leaders, the one at 90% is the last.

| step | 0.4: limit | typical | slowest 1% | `ee2b38bd`: limit | typical | slowest 1% | half of the machines | 90% | the last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Until the first vote | 3.0 | 12 | 82 | 2.0 | 12 | 41 | 37 | 49 | 49 |
| *Of which, until the wave* | | 5 | | 0 | 6.1 | 23 | 23 | 23 | 23 |
| Until the last vote | 0 | 4.6 | 57 | 0 | 2.3 | 21 | 18 | 23 | 23 |
| Timestamp | 5.6 | 37 | 90 | 3.6 | 10 | 29 | 23 | 53 | 53 |
| *The parcel, beside those* | 6.7 | 41 | 106 | 3.8 | 15 | 41 | 31 | 57 | 57 |
| Replicated on seven | 6.7 | 25 | 61 | 3.8 | 10 | 25 | 18 | 41 | 41 |
| Tally | 8.4 | 13 | 49 | 5.6 | 7.7 | 23 | 18 | 33 | 33 |
| Client and API, by subtraction | 3.7 | 15 | | 2.4 | 9 | | | | |
| **A winner; a loser** | 27 | 107 | 277; 445 | 17 | 51 | 122; 199 | | | |

| % of a machine's time | coordinators on 0.4: half | on `ee2b38bd`: half | 90% | highest | stores on 0.4: half | on `ee2b38bd`: half | 90% | highest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Cores computing in the nodes | 19 | 15 | 21 | 21 | 13 | 11 | 16 | 20 |
| Cores in the nodes' sockets and files | 10 | 7 | 8 | 8 | 6 | 4 | 6 | 7 |
| Cores in other programs, mostly the tunnels | 31 | 29 | 32 | 32 | 19 | 15 | 18 | 22 |
| Cores taken by the hypervisor | 5 | 1 | 8 | 42 | 8 | 2 | 9 | 25 |
| Cores idle | 30 | 43 | 64 | 71 | 50 | 68 | 76 | 80 |
| Its busiest thread running | 66 | 47 | 56 | 61 | 16 | 15 | 21 | 28 |
| Its disk at work | 70 | 47 | 55 | 81 | 19 | 10 | 14 | 22 |

The machines now mostly wait, for each other. One leader was last in nearly every step, with 0.8 of the mean's work. It lost no cores to the hypervisor, but had the slowest round trips of the leaders, so it was probably a slower machine.

### What stands in the way

- **The tick.** A commit waits 6 for its wave, and 23 at worst. Shorter ticks [cost more than they save](../long-ticks-on-separate-machines.md#the-trials) on these machines.
- **The network's tail.** A commit takes thirteen hops, and one bare round trip has a p99 of 14. The tunnels use more of a coordinator's cores than the node does. At an eighth of the peak the median was still 44 to 51.
- **A thread's work is [flat](../long-ticks-on-separate-machines.md#what-a-followers-thread-does),** so no one rewrite would free it.
- **Losers who read first commit twice,** which makes their p99 nearly twice the winners'.

## Faults at the peak

One run each, on the cluster that had the whole peak, with 3 million more accounts. 0.4's figures are from its own run above, on other hosts.

| | 0.4 | `ee2b38bd` |
|---|---|---|
| The zones are cut from each other for 5.5 s | 79,294 gave up. The p99 was usual 11 s after the end | **38,493 gave up.** The p99 was under 1 s after 4 s, and usual after 9 |
| Every server loses power | 328,749 gave up. The nodes were started within 6.3 s | **Nobody gave up.** They were started within 4.1 s, without their witnesses. The p99 was usual 6 s after that |

**The cut misses both aims:** that nobody gives up, and that waits are usual within 5 s. Every decision group had a leader 0.3 s after its end, and one second's sample had 186,000 purchases, so neither elections nor capacity explain it.
About 23,000 of those who gave up had come in the cut's first full second, and about 2,500 in each of the next three. We did not find the cause. That build's client could leave a group without new ids after a stoppage, which `76172849` mends, and the cut was not run again.

After the power cut every group had a leader 1 s after the last start, and the longest wait was 9.4 s. So with 0.4's longer outage, some who came during it would have given up.

The four clusters took 132 core-hours.
