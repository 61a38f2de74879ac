# Runs on many machines

[Later runs on 54 machines](benchmarks.md#the-peak-on-54-machines) are with the other benchmarks. [The rules for sizing](../../docs/scaling.md) come from both.

## Measurements of earlier builds

**These are of the first version, up to `b30e4a1`, and not of the current build.** They are kept because they are the
only ones of how throughput grows with the number of machines.

- **The rate holds, and the p99 does not.** On 54 machines, 150 store nodes and 12 coordinators bought 81,000 a
  second with a clean audit, at a p99 of 163 and 169 ms. The goal is 50 ms, at a round trip of 2 ms.
  Ours was 4 to 5 ms at the decision leaders, and 18 ms once in a hundred.
- **Twice the machines carried 1.6 to 2 times the rate** at a p99 of 250 ms, and the most was 194,000 a second.
  At 50 ms it does not scale at all, so the goal of 1.7 times at that p99 is missed.
- **Every fault left a clean audit.** After a power cut of every machine, or 10 s without a majority, outcomes were
  known within 2 s, and locks were clear within 3 s.
- **One starved machine can spoil a run**: see [bad runs](#bad-runs).

### Conditions

| | 54 machines | nine machines |
|---|---|---|
| Coordinators | 12 machines of 4 cores, one node each | 3 of 8 cores, four nodes each |
| Stores, in 17 + 17 + 16 shards | 42 of 2 cores, three or four nodes each | 6 of 8 cores, 25 nodes each |
| Load, by `ledgerline bench --part` | 3 more, of 8 cores | 2 more |

All are virtual, with 4 GiB a core, on shared hosts that take cores from them (*steal*). Processors may differ by a
factor of two. The network is tunnels that run on the machines' own cores, with packets of up to 60,000 bytes. A
coordinator's sync takes under 1 ms, and 4 to 5 ms at the 99th percentile. TLS and tokens are on.

Each line is one run. Waits are in milliseconds. A *round trip* is a UDP echo from the decision leaders' machines
during the run, as median and p99. Where a checkout has one p99, it is the worse of the winners' and the losers'.

### Full size

With 30 million accounts. Every audit was clean.

| `peak.toml` | commit | bought/s | p50 | p99 bought | p99 refused | worst second | round trip |
|---|---|--:|--:|--:|--:|--:|--:|
| 54 machines | `fe81bdb` | 81,289 | 49 | 108 | 163 | 210 | 5.2, 18 |
| 54 machines | `bd27843` | 81,286 | 40 | 149 | 169 | 1,066 | 4.0, 17 |
| nine | `fe81bdb` | 81,238 | 34 | 72 | 114 | 167 | 3.9, 14 |
| nine, one of them starved | `fe81bdb` | **66,251** | 53 | gave up | gave up | gave up | 5.4, 102 |

| `hot-section.toml`, `fe81bdb` | p99 without races | p99 of non-racers | p99 of racers | round trip |
|---|--:|--:|--:|--:|
| 54 machines | 65 | 58 | 53 | 2.8, 11 |
| nine | 67 | **146** | 90 | 3.9, 23 |
| nine, one of them starved | gave up | gave up | gave up | 4.7, 104 |

None is within 50 ms. Races may slow the others by half at most, which only the first meets. In the second, the
first 20 s of races had a p99 near 50 and the rest up to 294, so we suspect the noise.

#### Where the time goes

In that build a checkout made five round trips in a row (it now makes three), and waited for one sync. Medians in the first run:

| client and back | validate | vote | timestamp | decide | all |
|--:|--:|--:|--:|--:|--:|
| 8 | 9 | 11 | 8 | 10 | 49 |

The first is what the nodes' own total of 41 leaves. Medians do not quite add up. `validate` and `vote` include the
wait for a wave. A loser often waits for the winner's decision first. Nothing was short of a core or a disk:

| each machine of | cores busy | of those, in Ledgerline | packets/s sent | MB/s in | MB/s out | syncs/s | round trip |
|---|--:|--:|--:|--:|--:|--:|--:|
| decision leaders | 2.0 to 2.3 | 1.0 | 16,000 to 21,000 | 25 | 57 | 200 to 320 | 5.2, 18 |
| their followers | 0.3 to 0.9 | 0.1 to 0.3 | 500 to 2,600 | 14 | 0.4 at most | 170 to 290 | 2.1, 12 |
| stores | 0.4 to 0.9 | 0.1 to 0.5 | 1,000 to 2,500 | 2 to 9 | 1 to 8 | 35 to 50 | 2.2, 14 |

**What limits the p99 is the round trip, and its tail.** A decision leader talks to 50 shards, and those packets
cost its machine as much as Ledgerline does, and more than double its round trip.

### A quarter, half and full size

`peak.toml` in steps of 4 s, which near the top are a fifth to a quarter apart, with 3 million accounts.
Each cell is the highest step within that p99, in thousands bought a second. Every audit was clean.

| machines | coordinators + store nodes | p99 50 ms | winners' p99 50 ms | p99 250 ms | most, with nobody giving up | most |
|--:|--:|--:|--:|--:|--:|--:|
| 14 | 3 + 36 | 5 | 25 | 49 | 59 | 59, all that was offered |
| 27 | 6 + 75 | 5 | 39 | 80 | 80 | 90 |
| 54 | 12 + 150 | none | none | 129 | 129 | 194 |

Those are one run each, within five minutes (`bd27843`). At 250 ms each doubling gave **1.6 times**. The full size
also carried 160,000 at 294 ms, with one buyer giving up. An hour earlier, machines of 8 cores that each had
coordinators and stores took three turns (`cd86a83`), and doubling gave **2.0 times** in the median:

| machines | coordinators + store nodes | p99 50 ms | p99 250 ms | most, with nobody giving up |
|--:|--:|--:|--:|--:|
| 3 | 3 + 36 | 25, 19, 10 | 32, 49, 40 | 49, 49, 58 |
| 6 | 6 + 75 | 10, 5, 5 | 80, 80, 80 | 98, 98, 98 |
| 9 | 9 + 111 | none | 120, 120, 120 | 146, 145, 146 |

**What limits the rate is each decision leader's own thread**, at 45,000 to 60,000 a second. The slowest sets the
pace, since ids are spread evenly. At the end it used 0.93 to 0.97 of a core, and no shard's leader more than 0.5.
The p99 at a low rate grows with the size, because a checkout's round trips do: their medians were 3.0, 3.6 and 4.2 ms.

### Faults at peak load

Full size, 81,000 bought a second, and 3 million accounts. Beside the load, `ledgerline status` ran twice a second,
and a probe sent ten transactions a second, asked for each unknown outcome until it had one, and read the keys.
None was half there, or disagreed with its outcome. A buyer *gives up* after 10 s. The plots count a buyer in the
second of arrival, so an outage shows as a long wait more than as a dip.

Each cell is the worst second's p99. Without a fault that was about 100 on 54 machines, and 110 to 330 on nine.

| fault | 54 machines, `bd27843` | nine, `fe81bdb` |
|---|--:|--:|
| Power lost silently for 5 s by the catalog's leader | 850 | 1,513, both at once |
| The same for a decision leader | 1,008 | |
| The same for a store machine | 724 | 1,443 |
| Power lost by every machine for about 3 s, and the [witnesses](../../docs/operations.md#the-runtime-directory) with it | **3,335 gave up** | **3,981 gave up** |
| A minority cut off for 4 s, with the catalog's leader, a decision leader and store machines | 3,034 | 1,090 |
| The same, unable to send | 1,287 | 1,280 |
| The same, unable to hear | 1,206 | 1,716 |
| No majority for 10 s in the catalog and one decision group; on nine, in all four | **382,899 gave up** | **406,722 gave up** |
| 1% of all packets lost | 454 at most † | 311 |
| Clocks an hour fast and an hour slow, on 14 machines or on six | 454 at most † | 196 |
| With those clocks, a rolling restart of the coordinators; on nine, of everything | 454 at most † | 520 |
| A store machine's disk held to 100 operations and 5 MiB a second | 454 at most † | 245 |
| The same for a decision leader's machine | 454 at most † | 1,427 |
| A store machine destroyed, and replaced by an empty one 55 s later | 698 † | 1,106 |

† Only these two runs' summaries were kept, with their audits: no probe's record, and nothing by the second.
So their plots are from the nine machines.

![Power loss](faults/power.svg)

![Partitions](faults/partitions.svg)

![Packet loss, wrong clocks, a rolling restart and slow disks](faults/nuisances.svg)

![A machine replaced](faults/replacement.svg)

On either cluster the new machine had all its copies within 7 s of its start, and its leaders within 9 s.

#### The five seconds

| from the start of the repair | machines | the probe's longest wait for an outcome | no lock in doubt after |
|---|--:|--:|--:|
| No majority for 10 s, leaving up to 48,000 locks in doubt | 54 | 1.8 s | 3 s |
| | nine | 1.5 s | 1.5 s |
| A power cut of every machine | 54 | 0.9 s | 2 s |
| | nine | 1.4 s | 2.5 s |

After this build's power cut on 54 machines, all but about one in a hundred of those who waited were served, and the median was
usual again 5 s after the restart. Later builds, with longer cuts, [did far worse](benchmarks.md#failures-at-the-peak).

### Bad runs

- **A starved coordinator.** In two runs in a row, one of the nine machines lost over half its cores to its host, and
  its median round trip was 26 to 30 ms. It led two decision groups. They shed load throughout, and 916,748 and
  539,506 buyers gave up. A leader then gave way only for a slow disk. It now does
  [if it loses its CPU in long pauses](../one-placement-policy.md#before-the-policy-a-leader-that-is-starved-of-cpu), but this was not run again. We also suspect
  [admission](../admission.md#the-first-design-one-window-and-ids-ranked-by-date), whose window then shrank to its floor once a commit took 200 ms. It has since been [replaced](../admission.md).
- With coordinators and stores mixed on the nine machines, and 2.8 cores of steal, 20 s of peak had a p99 of 244 ms.
  Apart, a minute later, it was 114 (`cd86a83`).
- The first cut on 54 machines took 1.2 s to put in place, and delayed buyers by up to 3.9 s, where the goal is 2 s.
- Earlier code and noisier hosts did worse: see [the journal](real-networks.md#runs-that-later-ones-replaced).

## A thousand nodes and a million checkouts a second

This is an estimate, from the measurements above. Take 44 decision groups on 132 coordinators, each at 23,000 checkouts
a second, and 289 shards. Its counts of messages and of CPU are of the first version. In the order that they would be met:

1. **Batches fall apart.** A checkout is eight messages from its decision leader, whose thread uses 0.7 of a
   core at 27,000 a second with 50 shards, and at most 14,000 writes. With 289 shards it writes to each every 8 ms:
   36,000 writes of five messages, and as many reads. At an estimated 5 µs each, that fills the core. More
   groups make the batches smaller still. So a cluster should have no more shards than it needs, and
   beyond that a leader needs threads for its sockets.
2. **The hottest event's account.** It takes 16% of the credits, and lives on one shard. A payments leader took
   about 55,000 branches a second on 0.43 of a core, so its limit is near 120,000, and is reached near
   **750,000 checkouts a second**. Later builds have carried twice as many credits. No number of machines helps: the application must use several accounts.
3. **A takeover needs every decision group.** With 44 of them, one is more often electing, and any that is down
   stops each shard that changes leader meanwhile. Each keeps only 85 KB of its feeds for a given shard
   alone, so a few stalled shards would cause refusals sooner.
4. **The catalog's leader**, which every commit needs. Each decision leader may ask it 1,000 times a second:
   44,000 requests, or about half a core by the same estimate. Its elections stop everybody for a second.

Disks are far from their limits: 4.5 KB is logged for a checkout over all replicas, or 4.5 MB a second for
each node. A decision leader sends 2.8 KB for each, or 65 MB a second.
