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
125,000. So the leader writes to all 50 shards about once a millisecond, whatever the load and the round trip. Its machine spent as much CPU outside Ledgerline as inside.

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
