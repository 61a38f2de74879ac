# Benchmark runs, up to `06bf9c3`

The goal is 80,000 purchases a second with a 99th-percentile latency (p99) of at most 50 ms, for buyers who get seats, for
those who are refused, and for reads. [The benchmarks](../../docs/benchmarks.md) have today's figures, and the method.

## `97ab23f` and the fixes after it

These are of `97ab23f`, unless stated. **The rate is met. On a network the p99 of those who buy is near 50 ms, and that of the refused is not. On one machine, with four groups of three, the goal is met in about half of the runs, and this build is no faster than the first version.**
With the eleven groups of five that the shape now has, one machine [missed it in every run](#what-the-fixes-cost).

Every run has 12 coordinators and 150 store nodes (the shape `brambleway`) unless stated, with default settings and fsync on. Every audit was clean, unless stated.
Builds took turns, and no run is left out. Latencies are in ms, with one figure for each run.

| | one machine | 54 machines |
|---|---|---|
| Servers | 24 of the 32 cores of one virtual machine, with one disk. Its speed drifts by up to 40% with its host's other tenants. | Virtual: 12 of 4 cores for coordinators, and 42 of 2 cores for stores |
| Load generator | On the other 8 cores | On four more machines, of 8 cores |
| Network | Loopback, no TLS | TLS, through tunnels that use the machines' own cores. Under load a bare round trip takes 3 to 5 ms, and 10 to 18 ms at p99. |

### What the fixes cost

`714682b` against `a0a95d9`, which has the first of [the fixes for correctness](../bugs/README.md), in turns on one machine. All audits were clean, and nobody gave up.

| | `714682b` | `a0a95d9` |
|---|--:|--:|
| `peak.toml`, full size: bought a second | 81,250 | 81,250 |
| p99, bought | 21, 20, 18 | 45, 30, 22 |
| p99, refused | 41, 41, 37 | **63**, **50**, 43 |
| p99, reads | 19, 17, 16 | 33, 26, 20 |
| Servers' CPU, seconds | 1,392, 1,316, 1,294 | 1,312, 1,361, 1,336 |
| `hot-section.toml`, 3 million accounts and half as long: p99, racers | 15, 17, 15 | 19, 19, 16 |
| p99, the others | 13, 15, 14 | 18, 15, 18 |
| Branches undone for each refusal in the race | 1.50 | 1.50 |

The rate and the CPU time are unchanged. **The p99 was worse in every pair of runs.** The host also kept the newer build's cores waiting for longer
(18, 65 and 36 s, against 16, 8 and 13), so three runs cannot say how much of that is the fixes'.

Later builds were timed with 3 million accounts and phases 0.6 as long, each time in turns with `714682b`. Each figure is one run. *Host* is the share of the cores that the host took.

| build, and its decision groups | bought a second | gave up | p99, bought | p99, refused | logs, MB/s | host, % |
|---|--:|--:|--:|--:|--:|--:|
| `714682b`, 4 of three | 81,300 | 0 | 117, 101, 52 | 161, 143, 79 | 375 | 18, 19, 14 |
| `afc7123`, 4 of three | 81,300 | 0 | 52, 93, 21 | 85, 138, 41 | 380 | 12, 16, 0 |
| `afc7123`, 8 of twelve | **45,900**, **47,500**, 81,200 | **1,378,261**, **1,350,578**, 0 | over 10,000 twice, 192 | the same, 260 | 420 to 920 | 16, 10, 0 |
| `714682b`, 4 of three | 81,300 | 0 | 20, 17, 24 | 39, 38, 48 | 390 | 0, 0, 1 |
| `bee5858`, 11 of five | 81,250 | 0 | **72**, **65**, **70** | **109**, **100**, **108** | 510 | 0 |
| `bee5858`, 8 of twelve | 81,070, 81,170, 81,230 | 0 | 966, 287, 148 | 1,247, 488, 236 | 915 | 0, 2, 0 |
| `714682b`, 4 of three | 81,300 | 0 | 230, 33, 40 | 285, 54, 70 | 380 | 11, 7, 14 |
| `bf03f5f`, 4 of twelve | 78,600, 81,000, 81,100 | **89,874**, 11, 0 | over 10,000, 1,247, 601 | over 10,000, 1,678, 814 | 840 | 5, 7, 8 |

- With the same groups, these runs show no cost of the fixes, but the host was too uneven to show a small one.
- Eleven groups of five are what `init` gives twelve hosts, and now `brambleway` too. On one machine **they miss the p99 of 50 ms**. So does `714682b`: see below.
- [Groups of twelve](../bugs/coordinator-majority-is-not-enough.md) carry the rate only while the machine is undisturbed, and never near 50 ms. In the two runs that collapsed, **the audit failed**: locks were
  held for up to 19.8 and 13.3 s. Only the start of its verdict was kept, so we do not know whether it found more. Every other audit was clean. The simulator showed [a cause](../bugs/inquiries-bury-an-overload.md), which has since been fixed. Twelve separate machines were not tried.

With the fixes up to `04c09f2`, and eleven groups of five for both builds, in turns, again with 3 million accounts and phases 0.6 as long. Both bought 81,200 a second. Nobody gave up, there was no election, and all audits were clean.

| | `714682b` | `04c09f2` |
|---|--:|--:|
| Median | 50, 42, 33 | 58, 48, 44 |
| p99, bought | 249, 132, 83 | 153, 120, 120 |
| p99, refused | 421, 191, 123 | 223, 175, 170 |
| Servers' CPU, µs a checkout | 241, 224, 229 | 237, 237, 237 |
| Host, % | 2, 5, 1 | 4, 1, 0 |

**The median was 6 to 11 ms worse in every pair**, and the CPU time about 3% more. The p99 varied too much to compare.

The same again with the final nodes, `06bf9c3`. Both bought 81,250 a second. Nobody gave up, there was no election, and all audits were clean.

| | `714682b` | `06bf9c3` |
|---|--:|--:|
| Median | 48, 27, 25 | 44, 33, 36 |
| p99, bought | 163, 64, 57 | 113, 79, 85 |
| p99, refused | 236, 98, 90 | 166, 118, 128 |
| Servers' CPU, µs a checkout | 236, 225, 234 | 241, 254, 252 |
| Host, % | 6, 0, 0 | 2, 0, 0 |

In the two pairs that the host left alone, **the median was 6 and 10 ms worse, the p99 15 to 38 ms worse, and the CPU time 8 and 13% more**.

### The peak on one machine

`peak.toml` at full size: 30 million accounts, and 81,250 purchases a second for 60 s. Four decision groups of three, on a quiet host. Nobody gave up.

| | this build | first version (`b30e4a1`) |
|---|--:|--:|
| Median | 13, 11, 12, 11 | 11, 10, 12, 10 |
| p99, bought | 44, 20, 41, 19 | 21, 18, 43, 46 |
| p99, refused | **64**, 40, **59**, 39 | 38, 35, **58**, **58** |
| Servers' CPU, µs a checkout | 207, 214, 208, 215 | 226, 214, 205, 203 |
| Bytes written for each checkout | 6,320 to 6,420 | 6,140 to 6,260 |
| From an abort until its branches are undone, p99 | 10, 10, 9, 9 | 4, 3, 3, 3 |
| 1,000 a second on `small`: the worse p99 | 3.3, 3.2, 3.4, 3.7 | 3.6, 8.6, 3.4, 4.1 |

Each build held 50 ms in two runs of four. Every miss had one slow stretch of 20 to 30 s, whose cause we have not isolated.

The other workloads, with 3 million accounts. None had an election.

| workload | runs | p99: bought / refused / reads | its goal |
|---|--:|---|---|
| `last-tickets.toml` | 2 | 16 / 25 / 19, and 13 / 23 / 15 | met |
| `doors-open.toml` | 1 | 37 / 34 / 31 | met |
| `surge.toml`, in its last phase | 2 | 867 / 863 / 833, and 334 / 427 / 348 | **missed** |

In the surge itself, one machine committed 85,000 and 129,000 a second, and 1,184,841 and 645,176 buyers gave up. The first run had a busy host. No earlier build ran beside these, and `00268e9` once
[reached 168,000](../admission.md#the-surge-again-and-a-design-that-lost) on a fast host, so this may be a regression.

### The peak on 54 machines

`peak.toml` with 3 million accounts, and 81,200 purchases a second for 27 s. Each build has the groups that its own `init` chooses, except in the second column.

| | this build: 11 decision groups of five | this build: 11 groups of three | `80d7315`: 4 groups of three | `b30e4a1`: the same |
|---|--:|--:|--:|--:|
| Median | 17, 26, 20 | 20, 19 | 21, 28, 24 | 36, 38, 36 |
| p99, bought | 59, 64, 44 | 57, 45 | 52, 86, 60 | 79, 89, 80 |
| p99, refused | 82, 107, 84 | 87, 80 | 90, 124, 100 | 120, 129, 124 |

A third run of the second column was lost with one of the machines. `b30e4a1` ran under the generator of `80d7315`. Against it the median is about 0.56 times, and the p99 0.7 times.
A checkout makes three round trips, so the bare network accounts for 9 to 15 ms of the median. We estimate that it accounts for
20 to 30 ms of the p99. The refused wait longer because an interactive buyer reads and commits twice.

### Twenty minutes, with little memory

`peak.toml` with 30 million accounts for 20 minutes on 54 machines, with 11 groups of three. One run, of the nodes of `812a4a1`. Each store node's memory, page cache included, was limited:
to 640 MiB for orders, and 256 for the others. On the one machine that we inspected, that was 0.22 of an orders node's final data and 0.38 of a payments node's. A seats node's data fitted.

| minute | median | p99, bought | p99, refused |
|---|--:|--:|--:|
| first | 18 | 45 | 76 |
| last | 16 | 37 | 68 |
| the range of all twenty | 15 to 18 | 34 to 48 | 64 to 76 |

There was no election, nobody gave up, and the longest purchase took 251 ms. The audit of 108 million ids took 13 minutes, and was clean.

### A surge

`surge.toml` on 54 machines, with 3 million accounts and its phases cut to 0.6 of their length: 250,000 buyers a second for 4.8 s. There was no election.

| build and clients | commits a second in the surge | p99, bought: before, in the surge, and in the last phase | gave up: came in the surge, and after it | oldest lock |
|---|--:|--:|--:|--:|
| This build | 242,000, 234,000 | 48, 131, 41 and 48, 994, 44 | 0, 0 in both | 973 |
| `80d7315`, with 4 groups of three | 163,000 | 75, over 10,000, 103 | 44,525, 0 | 468 |
| 240 small clients, on an earlier build with 11 groups of three | 240,000 | 97, 286, 75 | 0, 0 | 313 |
| This build, 240 clients that just retry | 194,000 | 107, over 10,000, 5,241 | 128,047, 3,905 | 2,547 |
| This build, 96 clients that just retry over HTTP | 114,000, and 41,000 after it | 155, then over 10,000 | 884,427, 1,042,919 | 1,528 |

In this build's surges the median was 71 ms, and the worse p99, of those who bought or were refused, 264 and 1,004 ms.
With clients that just retry, the generator ran up to 0.9 s late, and the p99 was as before 12 s after the surge. **Over HTTP, sales had not recovered when the run ended, 18 s after it.** The generator then
ran 2 to 3 s late, and no lock was older than 150 ms, so we suspect the generator, and have not shown it.

### Races on 54 machines

With 3 million accounts, one run each. **These are of the earlier `c863bc7`.**

| | `c863bc7` | `b30e4a1` |
|---|--:|--:|
| `doors-open.toml`, a stadium sells out at once: median | 29 | 59 |
| p99, bought and refused | 99, 98, with one election | 149, 131 |
| `hot-section.toml`, during the races: p99 of racers | 104 | 87 |
| p99 of the other buyers | 69 | 94 |
| p99 of those who bought, before the races | 136 | 94 |
| Branches undone for each refusal, during the races | 1.53 | 0.81 |

Another run of `hot-section.toml`, beside busy test machines, had 250 for racers and 169 for the others. [Sending all branches at once](../prepare-at-once.md) is what costs the undone branches.

With orders of 10 KB, `31f1aea` undid 0.39 branches for each refusal during the races, and `b30e4a1` 0.25. Racers' p99 was 61 against 112, and the others' 258 against 319. That is one short run each, on one busy machine,
with a tenth of the background load, so races make up most refusals. With all of that load the machine was overloaded under both builds.

### Beyond the peak

On the 54 machines, `8b13f67` with 11 groups of three had one run of four steps, 6 s each. **Its best rate is 250,000 a second**, and the goal of 500,000 was not tried on more machines.

| buyers a second | commits a second | median | p99, bought | gave up |
|--:|--:|--:|--:|--:|
| 128,000 | 128,000 | 26 | 57 | 0 |
| 256,000 | 250,000 | 46 | 116 | 0 |
| 330,000 | 250,000 | 281 | | 85,641 |
| 400,000 | 221,000, with one election | 641 | | 69,070 |

Beyond that rate the slowest step is a vote, so we suspect the busiest shards' leaders.

The earlier `c863bc7` had one run on 98 virtual machines of 4 cores, with 48 coordinators in 16 decision groups, 150 store nodes and ten more machines for the load. **The goal of 500,000 a second is missed.**

| offered a second | for | commits a second | median | p99, bought | gave up |
|--:|--:|--:|--:|--:|--:|
| 138,000 | 6 s | 127,000 | 45 | 261 | 0 |
| 275,000 | 6 s | 239,000 | 85 | | 77,096 |
| 402,000 | 6 s | 231,000 | 450 | | 668,338 |
| 536,000 | 30 s | 313,000 | 916 | | 4,987,832 |

There was no election. The generators' host took 13% of their cores, and three coordinators fell so far behind their leaders that they needed a snapshot. We suspect a few starved machines, and did not isolate the limit.
On one machine, builds just before that one stalled at [105,000 to 135,000 commits a second](../what-a-write-costs.md#why-one-machine-stops-short-of-200000-a-second), near the limits of both its disk and its cores.

**PostgreSQL.** [Two-phase commit over three servers](../../docs/postgres-peer.md), on one such machine, held a p99 of 50 ms at 7,300 purchases
a second in two runs of three, and at 10,600 when the host was quiet. Ledgerline's peak is about eight times the latter, with three
copies of the data against one, but does not hold 50 ms in every run. Neither system's highest rate at 50 ms has been searched for on the same host.

### Failures at the peak

On 54 machines, with `8b13f67` and 11 groups of five. Each figure is one fault. Without a fault, a second's p99 is about 80 ms and its longest wait about 140.
A buyer *gives up* after 10 s, and nobody did except in the last two lines. [The earlier figures](#failures-at-the-peak-on-00268e9) were 1.6 to 6 times as long for a coordinator.

| fault | longest wait, ms | p99 from 3 s after it began, ms |
|---|--:|--:|
| A decision leader's machine is cut off, or is paused | 505, 464 | as usual |
| The catalog's leader is paused, or is cut off | 567, 657 | as usual |
| A store machine is cut off (twice), or is paused | 398, 481, 533 | as usual |
| Two coordinators are cut off | 637, 862 | as usual |
| 5% of packets are lost: a coordinator's, a store machine's | 830, 1,073 | up to 99, up to 115 |
| A link has 60 to 90 ms more latency: the same two | 552, 588 | as usual |
| Sixteen busy loops share a coordinator's four cores | 162 | as usual |
| A coordinator's disk does 50 operations a second | 1,101 | as usual |
| A decision leader gets a twelfth of a core for 7 s, twenty times | 1,103 | not read apart; 98 over the whole run |
| Every machine loses power for about 6 s (`31f1aea`) | **158,702 gave up** | as usual 13 s after the restart |
| The same with groups of three (`812a4a1`) | **3,271 gave up** | as usual 8 s after the restart |

After the first of those power cuts most groups had a leader within a second, but often not the preferred one. They changed leader again 2 s later, in the middle of the backlog, and one shard had its last new leader after 6.6 s.

In one of these runs buyers waited for up to 3.1 s **with no fault injected**. One store machine's leader queued for a core fourteen times as long as it worked, and handed over. We do not know what took the cores.

### A shard that grows, and a replica that was away

One run each, on one machine.

**Growth.** `testing/grow.py` fills one shard with orders as fast as it takes them, on two replicas. The aim was 30 GB, and time allowed 13. Sizes are bytes logged.

| run | size | leader's memory, MB | follower's | MB/s | bytes written for each byte logged | restart, with no runs cached |
|---|--:|--:|--:|--:|--:|--:|
| [Orders of 1 KB and the default budget](growth.csv), on a quiet machine (`3e9d5b8`) | 13 GB | 259 to 434 | 154 to 171 | about 31, after 64 in the first GB | 2.0 to 2.55 | 0.2 s |
| [Orders of 512 bytes and `--memory-mib 832`](growth-small-budget.csv), on eight crowded cores (`66094c7`) | 6 GB | 278 to 338 | 260 to 320 | 22, falling to about 12 | 1.9 to 3.6 | not measured |

The leader's memory rises in the first run, as we expect until its cache of indexes reaches 512 MiB. That run ended before it did. Its rate is set by the number of layers, and
[lookups have since been made cheaper](../a-memory-budget.md#what-growing-a-shard-showed).

![Memory, rate and write amplification against the size of one shard, in the first run](growth.svg)

**A minute away.** Under the load of `peak.toml`, one follower of a shard of each store is killed, and started again after 60 s. This is the orders shard, which missed the most.
Every audit was clean. The p99s are for those who bought and for the refused, in ms.

| build, shape and checkouts a second | missed, MiB | fetched | caught up in | p99 before the fault | in the 20 s after the return |
|---|--:|--:|--:|--:|--:|
| `80d7315`, `small`, 10,000, on very crowded cores | 339 | 1,219, the whole table | 38 s | over 10,000 | 485, 563 |
| `3e9d5b8`, the same, on less crowded cores | 342 | 346 | 6 s | 26, 30 | **59, 71** |
| `66094c7`, the same, on very crowded cores | 345 | 344 | 16 s | 489, 593 | 253, 308 |
| `3e9d5b8`, `medium`, 40,000, on a quiet machine | 688 | 691 | 9 s | 1,092, 980 | 1,057, 1,037 |

Only the second run says anything about waits: the others were overloaded before the fault. In it the worst second was that of the restart, with a p99 of 141 ms.

Unless stated, the figures for `medium` and `brambleway` on this page are from when those had four decision groups of three: for that, use `--shape groups=4,seats=17,payments=17,orders=16`.

## History

Each section names its commits. Waits, which are latencies, are in milliseconds.
[Earlier runs on many machines](many-machines.md#measurements-of-earlier-builds) have a page of their own.

Unless stated, one virtual machine ran the generator and every node, and nothing else: 32 cores of AMD EPYC, 125 GiB, one virtual
disk with ext4, Linux, Rust 1.95, no TLS. *Host wait* is how long, in all, its cores waited for the host during a run. Builds that are
compared took turns, and no run is left out.

**Baseline** is `60bf68b`, the whole system before any tuning. **Earlier** is `92f2eb6`, the first with
[one forced write](../one-forced-write.md). **Tuned** is `fe81bdb` at full size and `bd27843` elsewhere. The generator's threads ran
at nice -10 and took ids that batch well, except in the baseline.

### `c863bc7`

With four decision groups of three replicas, and the client's earlier flow control.

#### Its peak on one machine

`peak.toml` at full size: 30 million accounts, and 81,200 purchases a second for 60 s.

| | `c863bc7` | first version (`b30e4a1`) |
|---|--:|--:|
| Median | 17, 12, 11, 14, 27 | 30, 19, 11 |
| p99, bought | 62, 22, 21, 61, **9,860** | 102, 85, 22 |
| p99, refused | 92, 44, 41, 89, **40,503 gave up** | 134, 115, 40 |
| Time for which the cores waited for their host, s | 184, 35, 8, 15, 132 | 518, 110, 32 |
| Servers' CPU, µs a checkout | 221, 223, 223, 218, 210 | 215, 210, 217 |
| Bytes written for each checkout | 6,080 to 6,350 | 6,030 to 6,120 |
| From an abort until its branches are undone, p99 | 16, 10, 10, 11, 25 | 12, 7, 4 |
| 1,000 a second on `small`: the worse p99 | 3.6, 4.1 | 3.8, 3.6 |

Two runs of five held 50 ms. We do not know why buyers gave up in the fifth: it had no election, and no lock older than 0.7 s.

#### Its peak on 54 machines

`peak.toml` with 3 million accounts, and 81,200 purchases a second for 27 s.

| | `c863bc7` | `00268e9` | `b30e4a1` |
|---|--:|--:|--:|
| Median | 37, 27, 31 | 47, 50, 56 | 43, 53, 48 |
| p99, bought | 87, 78, 78 | 223, 116, 131 | 89, 48,536 gave up, 124 |
| p99, refused | 150, 116, 130 | 231, 169, 190 | 143, the same, 171 |
| Servers' CPU, µs a checkout | 214, 217, 222 | 218, 223, 226 | 211, 213, 215 |
| At full size, one run: median, and p99 of bought and refused | 32, 106, 151 | 45, 124, 159 | 48, 212, 222 |

Other test machines were busy beside the shortened runs. A checkout makes three round trips, so the bare network accounts for 9 to 15 ms of the median. We estimate that it accounts for
20 to 30 ms of the p99, and queues on the machines for the rest. The refused wait longer because an interactive buyer reads and commits twice.

### Failures at the peak on `00268e9`

On 54 machines, one run each. Without a fault, a second's p99 is about 150 ms and its longest wait about 300. A buyer *gives
up* after 10 s, and nobody did except in the last line.

| fault | longest wait, ms | p99 while it lasted, ms |
|---|--:|---|
| A store machine is paused, is cut off, or loses power | 430, 750, 860 | As usual |
| A store machine's link has 60 to 90 ms more latency | 870 | As usual |
| A decision leader's machine is cut off and loses power | 3,040 | As usual. Its successor led within 550 ms. |
| Its link has 60 to 90 ms more latency | 2,070 | 190 to 310 |
| Its link loses 5% of packets | 4,890 | 280 to 2,370. It went on leading for 12 s. |
| Sixteen busy loops share its four cores | 970 | 200 to 490. It went on leading. |
| Its disk does 50 operations a second | 1,720 | As usual after 3 s |
| With five replicas, two coordinators are cut off, the catalog's leader among them | 3,280 | As usual after 2 s |
| Every machine loses power, and commits stop for 6.4 s | **288,586 gave up** | As usual 15 s after the restart. The generator ran 3 s late. |

In the first line, the cut and the power loss were with five coordinator replicas. Those added no latency that showed.

### `00268e9`

The generator shared the servers' cores on one machine. Latencies are in ms, with one figure for each run. Runs marked † were not audited, and those on 54 machines had 3 million accounts.

| workload | where | purchases a second | median | p99, bought | p99, refused |
|---|---|--:|--:|--:|--:|
| `peak.toml`: 30 million accounts, 60 s | one machine | 81,000 | | 39, 89, 150 (one figure for both) | |
| The same with 3 million accounts † | one machine | 81,000 | | 46, 57, 32 | 63, 65, 51 |
| `peak.toml` for 36 s | 54 machines | 81,270 | 46, 37, 40, 44, 36 | 320, 106, 100, 92, 87 | 296, 135, 139, 144, 131 |
| The same at a fiftieth of the rate | 54 machines | 1,600 | 11 | 33 | 29 |
| `doors-open.toml`: a stadium sells out at once † | one machine | | | 34, 20 | 31, 14 |
| The same | 54 machines | | | 113 | 95 |
| One counter that sells out | 54 machines | | | 72 | 93 |

Of the five runs at the peak on 54 machines, the first shed 3,490 requests, and the third had a leader election with no fault.

**A surge** (`surge.toml`) offers three times the peak for 8 s. On 54 machines, in one run, 187,000 were bought a second, and nobody who
came afterwards gave up. From 5 s after it the p99 was 266 ms, against 254 before. On one machine † the generator
[takes the servers' cores](../admission.md#the-surge-again-and-a-design-that-lost): in three runs 56,326, 50,638 and no buyers gave up afterwards.

### Overload control made a checkout dearer

`b30e4a1` is the first version, and `00268e9` adds overload control, leader placement and groups of five. They took turns on `peak.toml` with 3 million accounts.

| | `b30e4a1` | `00268e9` |
|---|--:|--:|
| One machine, unaudited: servers' CPU, µs a checkout | 191, 195, 197 | 213, 211, 217 |
| 54 machines: median | 35, 33, 31 | 46, 37, 40, 44, 36 |
| p99, bought | 85, 82, 75 | 320, 106, 100, 92, 87 |
| p99, refused | 121, 114, 107 | 296, 135, 139, 144, 131 |

On the 54 machines, load tripled every step of `00268e9`'s checkout. Each cell is a median and a p99.

| | bare UDP round trip | validate | vote | timestamp | decide |
|---|--:|--:|--:|--:|--:|
| Idle, or at a fiftieth of the peak | 2, 7 | 1.8, 11 | 2.6, 14 | 1.5, 8 | 2.0, 8 |
| At the peak | 3, 8 to 16 | 6.7, 45 | 9.2, 29 | 5.6, 16 | 7.2, 21 |

### Beside the peak, around `deac78f`

All are on `brambleway`, with clean audits. *Host* is the share of the cores that the host took.

**The peak, with a tenth of the accounts.** No full-size peak was run at the time, and two of `c53e963`'s three runs missed 50 ms. These runs of `peak.toml --accounts 3000000 --time-scale 0.3` took turns,
under one generator. All bought 81,200 a second, and nobody gave up.

| nodes | host | p50 | p99 bought | p99 refused | p99 reads | servers' CPU, µs a checkout | bytes written |
|---|--:|--:|--:|--:|--:|--:|--:|
| `b30e4a1` | 2, 6, 19% | 13, 14, 30 | 38, 34, 74 | 48, 50, 106 | 29, 28, 64 | 227, 209, 196 | 5,956, 5,981, 5,801 |
| `c53e963` | 1, 4, 6% | 12, 15, 18 | 25, 32, 41 | 42, 52, 62 | 21, 28, 36 | 227, 226, 224 | 6,112, 6,112, 6,049 |

**Traffic beside the peak.** Each line is one run. The goal for each is a p99 of 50 ms, with nobody giving up. None had an election.

| workload | commit | host | p99 bought | refused | reads | worst second | gave up | generator late |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `last-tickets.toml` | `deac78f` | under 1% | 23 | 23 | 25 | **104** | 0 | 2.4 |
| the same | just after `87677c6` | | **93** | 19 | 48 | **171** | 0 | 1.8 |
| with `--read-scale 4 --time-scale 0.6` | just after `87677c6` | | 31 | 35 | 39 | 49 | 0 | 2.2 |
| with 1% interactive and `--time-scale 0.6`: the other buyers | just after `87677c6` | | 37 | **53** | 46 | | 0 | 2.8 |
| `doors-open.toml` | `deac78f` | under 1% | **81** | **74** | **66** | **178** | 0 | 3.0 |
| the same | `db310ec` | 2% | **79** | **62** | **53** | **137** | 0 | 4.4 |
| the same | just after `87677c6` | | **239** | **181** | **169** | **349** | 0 | 5.7 |
| `surge.toml`, its last phase | `deac78f` | 6% | **infinite** | **infinite** | **4,209** | | **35,731** | **365** |

Where the host's share is blank, the report did not give it yet. The interactive buyers heard `conflict` within 25 ms at p99, and 5,250 of them
gave up, since the counter had always changed. During its surge, `surge.toml` bought only 68,000 a second, and 29 buyers gave up in the
phase before it. [The journal](../admission.md#measured-in-a-surge) has the shorter runs, which went better, and what limits it.

**A shard without a majority for 10 s, at the peak** (`--fault 8s:kill-majority:busiest --fault 18s:restart`, one run, just before `deac78f`).
Each second's p99 was under 1 s from 2 s after the restart, under 250 ms from 4 s, and under 50 ms from 5 s. 90,053 buyers gave up in all.

### Peak, full size

`peak.toml` unchanged: 30 million accounts, 60 timed seconds. The runs are in the order made.

| run | bought/s | p50 | p99 bought | refused | reads | worst second | gave up | cores | syncs/s | host wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `75a3a2d` 1 | 81,252 | 15 | 50.3 | **70** | 38 | 206 | 0 | 21.3 | 6,300 | 71 |
| `6675816` 1 | 81,253 | 10 | 21 | **38** | 17 | 92 | 0 | 21.1 | 9,700 | 31 |
| `75a3a2d` 2 | 81,253 | 9 | 24 | **37** | 18 | 151 | 0 | 20.9 | 10,700 | 10 |
| `6675816` 2 | 81,254 | 11 | 28 | **43** | 23 | 173 | 0 | 20.9 | 9,100 | 51 |
| `75a3a2d` 3 | 81,148 | 22 | 4,070 | **8,147** | 322 | infinite | 3,508 | 19.8 | 4,700 | 78 |
| `6675816` 3 | 81,249 | 11 | 29 | **43** | 22 | 93 | 0 | 21.3 | 8,700 | 60 |

![p99 in each second, three runs of each commit](peak-full.svg)

`75a3a2d` is the tuned code before the last round of fixes and tidying, and these runs were to show that those cost no speed.
**They show no gain**: nothing on a checkout's path was made faster, so we put the difference down to the machine. In the
bad run syncs became fewer and there were 12 elections, as when [the disk slows](../disk-bandwidth.md); that was not
examined, and it could as well happen to later code. Every audit passed.

A shortened run came before each, and is in its host wait. Their worst p99s were 38, 34 and 34 ms for `6675816`, and
44, 35 and 39 for the other. Twenty minutes later, on a busier host, **four shortened runs of six missed**:

| in turns | worst p99 | host wait, s |
|---|--:|--:|
| `6675816` | 101, 96, 45 | 73, 98, 24 |
| `d891d09` | 86, 61, 34 | 75, 52, 1 |

#### Some hours before

| run | bought/s | p50 | p99 bought | refused | reads | worst second | gave up | cores | syncs/s | memory, GB | host wait, s | floor p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| earlier 1 | 81,246 | 14 | 39 | 55 | 32 | 75 | 0 | 22.8 | 7,700 | 18.6 | 100 | 36 |
| tuned 1 | 81,244 | 16 | 46 | **63** | 38 | 111 | 0 | 21.9 | 6,500 | 17.5 | 144 | 41 |
| earlier 2 | 81,247 | 12 | 32 | 48 | 26 | 85 | 0 | 22.0 | 9,500 | 17.5 | 42 | 66 |
| tuned 2 | 81,245 | 16 | 43 | **59** | 36 | 96 | 0 | 22.0 | 6,600 | 17.7 | 125 | 35 |
| earlier 3 | 81,241 | 18 | 486 | 591 | 226 | 984 | 0 | 21.4 | 5,800 | 19.8 | 58 | 57 |
| tuned 3 | 81,249 | 23 | 137 | **197** | 114 | 315 | 0 | 21.7 | 4,600 | 18.4 | 65 | 37 |

**These runs do not show the tuned code to be faster.** It was slower in the first two pairs, in which it also
waited longer for the host, and we cannot separate the two. It stored a fifth less, did better in the pair
in which the disk slowed, and had no election, against 8, 0 and 6.

Every other full run of these commits, or of one close to them, by its worst p99:

| commit | p99 | |
|---|---|---|
| `92f2eb6`, some hours before | 50.3, 42 and 733 | in turns with two forced writes (`967770a`): 2,417, 1,281 and 4,227 |
| `cd89761` | buyers gave up | the disk slowed, flushes fell behind, and there were 19 elections |
| `fe81bdb` but for its last few commits, with Zstandard for every table | 50.1 and 40 | host waits of 65 and 19 s |

**The floor** is a separate small program, not in this repository, that sends the messages and forces
the syncs of the design with two writes, and does nothing else. It ran after each run, and is in its
host wait. The tuned p99 is 1.6, 1.7 and 5.4 times the floor's.

In the third pair the decision groups' syncs took over 30 ms at p99, against 4 to 7 in the others. The
machine's disk [does that](../disk-bandwidth.md) after some 16 GB of new data.

The refused wait longer than the buyers because about one in fifty of them is an interactive buyer who
meets a conflict, pauses for 10 ms, reads again and commits again.

### Peak, shortened: baseline against tuned

The same at its full rate, but with 1 million accounts and 12 timed seconds. The commits took turns.

| run | bought/s | p50 | p99 bought | refused | reads | worst second | gave up | cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline 1 | 64,137 | 4,634 | infinite | infinite | infinite | infinite | 188,199 | 21.8 |
| earlier 1 | 81,289 | 18 | 46 | 67 | 38 | 93 | 0 | 20.3 |
| tuned 1 | 81,303 | 13 | 28 | **46** | 23 | 59 | 0 | 20.3 |
| baseline 2 | 80,786 | 236 | 1,451 | 1,554 | 1,499 | 1,923 | 0 | 23.2 |
| earlier 2 | 81,303 | 11 | 24 | 43 | 20 | 46 | 0 | 21.3 |
| tuned 2 | 81,307 | 10 | 21 | **37** | 18 | 40 | 0 | 20.8 |
| baseline 3 | 81,155 | 165 | 499 | 561 | 485 | 649 | 0 | 23.5 |
| earlier 3 | 81,308 | 10 | 19 | 40 | 16 | 41 | 0 | 21.1 |
| tuned 3 | 81,310 | 10 | 20 | **39** | 16 | 88 | 0 | 20.4 |

The host was busy during the first two lines: 201 s of waiting between them, against 22 and 4 for the later pairs.
With TLS and tokens, the tuned commit had 50, 44 and 41 ms, on 3 to 6% more CPU.

### Hot section

On `brambleway` at the full rate, with 1 million accounts and a quarter of the length. Three runs each of
the tuned commit. Nobody gave up.

| p99 | racers | other buyers | other buyers, before the races |
|---|--:|--:|--:|
| `hot-section.toml` | 14, 27, 33 | 16, 14, 33 | 15, 15, 27 |
| `one-counter.toml`: three buyers in four share a counter and a payee | 16, 13, 15 | 17, 17, 18 | 17, 15, 15 |
| `sold-out.toml`: nearly every answer is a refusal | 20, 22, 16 | 11, 7, 15 | 11, 17, 10 |

The baseline's racers had 107 to 111 ms on `hot-section.toml`.

### Faults at peak

Three runs of the tuned commit at the full rate, with 1 million accounts. Nobody gave up.

| fault | longest wait | worst second's p99 |
|---|--:|--:|
| a decision leader killed | 158, 194, 213 | 75, 127, 142 |
| the busiest shard's leader killed | under 230 | under 75, 138, 109 |
| the catalog's leader killed | under 230 | under 75, 111, 87 |
| a decision leader paused for 3 s | 1,006, 1,034, 965 | 770, 897, 740 |
| the busiest shard's leader paused | 858, 969, 806 | 738, 829, 726 |
| the catalog's leader paused | 1,330, 1,133, 1,149 | 763, 743, 773 |
| the killed ones return, two with empty disks | under 230 | under 75 |
| the paused ones wake | under 230 | **115**, 83, 80 |

Leaders were also cut off from the other nodes for about 3 s with a packet filter, on a development
machine, a few commits earlier. In 24 cuts of 25 the longest wait was 0.7 to 1.3 s. **In one it was 5.3 s**:
clients were still sending through a former leader. [That was fixed](../one-placement-policy.md#before-the-policy-who-leads), but cuts were
not timed on one machine afterwards.

### Other shapes

`groups=4,seats=5,payments=8,orders=3` (60 processes), shortened.

| bought/s | commit | p50 | worst p99 | cores |
|--:|---|--:|--:|--:|
| 101,683 | `92f2eb6` | 11 | 44 | 20.7 |
| 130,156 | `92f2eb6` | 14 | 55 | 22.7 |
| 138,343 | `cd89761` | 12 | 49.6 | 22.8 |
| 130,100, three runs | `bd27843` | 21, 42, 21 | **78, 156, 102** | 23.0, 22.1, 23.1 |
| 130,100, three runs in turns with the next line | `cd89761` | 23, 14, 21 | 121, 60, 84 | 23.3, 22.1, 21.9 |
| 130,100 | `c54e1ac` | 19, 15, 22 | 69, 54, 87 | 22.8, 23.2, 22.8 |

The fourth line looked like a cost of the dearer compression, but the last two, without it and with it, show none. Six decision
groups did worse than four.
With five, 162,140 a second held at a p99 of 795 ms (`cd89761`). Offered 2.2 times the peak for 9 s, `brambleway` bought
170,000 to 178,000 a second, with a p99 of 656 and 872 ms in two runs and 70,000 giving up in the third (`c54e1ac`).

### Ten minutes

At `92f2eb6`: `peak.toml` on `brambleway` for 600 s at three tenths of the rate, which is what the disk's size allowed,
with 3 million accounts, on a development machine: 24,391 bought a second, p99 20 bought, 33 refused and
15 reads. There were 5,110 checkpoints and no election. Each minute's median second had a p99 of 30 to
38 ms; 7 seconds were above 50, and the worst was 87. The logs took 2.6 GB after three minutes and 2.8
after ten. Memory rose from about 10 to 12 GB, which we put down to the tables' indexes and filters: they
grow with the data.

### The baseline at rates that it holds

One run each. `smoke.toml` is unchanged; the others have a quarter of the rate, a tenth of the
length and 100,000 accounts. Nobody gave up. Host wait was 17 s over all six.

| workload | bought/s | `medium`: p50, p99 bought, refused | `brambleway` |
|---|--:|--:|--:|
| `smoke.toml` | 295 | 4, 44, 19 | 5, 44, 23 |
| `peak.toml` | 20,310 | 8, 34, 26 | 27, 49, 56 |
| `hot-section.toml` | 16,560 | 7, 21, 16 | 33, 57, 55 |

### PostgreSQL

Two-phase commit over three PostgreSQL 15 servers, on `peak.toml` with 1 million accounts and 12
timed seconds. The last 7,300 run was on the machine above, the rest on another of the same kind.

```sh
cargo run --release -p ledgerline-peer -- workloads/peak.toml \
    --accounts 1000000 --time-scale 0.2 --rate-scale 0.09
```

| rate scale | bought/s | p50 | p99 bought | refused | cores |
|---|--:|--:|--:|--:|--:|
| 0.09 | 7,301 | 9 | 30 | 18 | 15.5 |
| 0.09 | 7,301 | 9 | 22 | 17 | 14.9 |
| 0.09 | 7,298 | 11 | 85 | 72 | 16.2 |
| 0.12 | 9,510 | 2,137 | 7,958 | 8,627 | 17.2 |

So it holds 50 ms at 7,300 a second in two runs of three, and is overloaded at 9,500 (one run, with
up to 70 s of host wait). Nothing between the two was tried.

Ledgerline held 50 ms at 81,300 a second in three shortened runs of three, which is 11 times that. On a quiet machine PostgreSQL
later held 10,600, which makes it about 8 times.

PostgreSQL does less work here: it keeps one copy where Ledgerline keeps three, has no
snapshot across its servers, and its coordinator runs inside the generator, which saves a hop.
[The peer's page](../../docs/postgres-peer.md) has the rest.

### Trade-offs

Each was built both ways and measured: [one forced write or two](../one-forced-write.md),
[early validation](../early-validation.md), [queueing](../queueing.md),
[escrow](../escrow.md), [decision groups](../decision-groups.md) and
[the pacing of syncs](../waves.md#before-waves-the-pacing-of-syncs-compared). Queueing and escrow were compared only under
two writes.

### The first version against its targets

Only the first line and the elections were measured on `6675816`; the rest are older, and from the sections above.

| target | measured | |
|---|---|---|
| Peak: 80,000 a second, p99 50 ms, no second above 250 ms, three runs of three | 38, 43 and 43 ms, and no second above 173; but 63, 59 and 197 on the same machine type some hours before | met, **not reliably** |
| Racers within 50 ms, others within 1.5 times | 13 to 33 ms, and at most 1.5 times | met, once only just |
| Undo within 5 ms at peak | p99 7.2, 6.7 and 6.7 ms in the tuned code's full runs, counting the reply's trip; 2.3 to 3.6 on a quiet host | **missed** |
| A kill delays nobody by 1 s, a pause or a cut by 2 s | 0.23 s and 1.3 s | met, but for the one cut above |
| A return keeps p99 under 100 ms | once 115 | **two of three** |
| No needless election at peak | none in three full runs | met |
| 90% of the best rate under overload, back in 5 s | 87% at the median, and back in 13 runs of 15: see [the journal](../admission.md#the-first-design-one-window-and-ids-ranked-by-date) | **missed** |
| 200,000 a second on the best shape | 138,343 within 50 ms once; later code missed 50 ms at 130,100 | **missed** |
| Ten times PostgreSQL | 11 times, but about 8 times its later run on a quiet machine | **not shown** |
| 1,000 a second on `small` within 5 ms | p99 4.0, 3.3 and 4.0 | met |
| 24 GiB after peak | 17.5 to 18.4 GB at the most | met |
| Under 2 cores idle | 0.86, at `92f2eb6` | not repeated |
| A full-size restart within 5 s | all 162 nodes killed: every group led after 2.5 to 3.2 s | met |
| TLS and tokens within 10% of the CPU | 3 to 6% | met |

**The bottlenecks**, in order. The disk's rate for new data: a checkout leaves about 2 KB behind, and when the disk
slows, the decisions queue behind the shards' bulk. Waking threads on a shared host: a checkout needs over a
dozen wake-ups in a row, and the p99 rises with the host's wait. And the shard leaders'
[cache misses](../cache-misses.md), about 8 cores.
