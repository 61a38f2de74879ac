# Waves

[One clock](one-clock.md) has the present design, which grew from [one kind of wave](#one-kind-of-wave).

**Problem.** A write to a sleeping shard costs its coordinator about 20 µs, most of it in waking the
other core, so messages go in rounds. But the votes of one round came back just after it, and the later
branches then waited a whole period: 6.1 ms at the median, of a checkout's 16.

**Decision.** Two kinds of wave take turns, one for first branches and reads and one for the rest. The
votes arrive during the first one's rest. That took the wait for the later votes to 2.3 ms, and the median
from 16 to 11 ms, though the period also went from 5 to 3.5 ms.

**Options.** One run on a quiet host, with throwaway switches changed every three seconds, so that all met
the same conditions. Each p99 is the median of four seconds.

| | p50, ms | p99 | shard leaders' cores | decision leaders' threads |
|---|--:|--:|--:|--:|
| 70 µs of rest for each peer (kept) | 10.8 | 42 | 8.8 | 3.4 |
| 50 µs | 10.1 | 41 | 9.4 | 3.7 |
| 100 µs | 12.3 | 47 | 7.9 | 3.1 |
| one decision entry under way, not three | 10.6 | 43 | 8.8 | 3.4 |
| all branches at once, with no early validation | 11.0 | 45 | 9.3 | 3.4 |
| no cores set aside for coordinators | 11.6 | 51 | 8.7 | 3.5 |

Three entries stay because [a real network](runs/real-networks.md) needs them. Early validation now costs
nothing on one machine.

**What went.** All of [the pacing of syncs](#before-waves-pacing-syncs-turns-and-writes): rests, the partner follower, and the guess at
how far the followers are. With shards syncing twelve times a second, the partner saved 0.3 cores, and a
rest between turns saved 0.5 to 1 for about 1 ms of median. `4da6172` is a commit that still has it.

## One kind of wave

Once [all branches went at once](prepare-at-once.md), a second kind of wave had nothing to carry. What was left to choose was the rest after a wave, and what may go ahead of one.

**On a network, fewer packets made a commit quicker,** although it waits longer for its wave. In one run on 54 virtual machines, with the setting changed every two seconds, and times at the decision leaders:

| rest for each peer | median, ms | p99 | stores' core threads, µs a checkout |
|--:|--:|--:|--:|
| 70 µs | 17.5 | 48.7 | 119 |
| 110 | 15.1 | 45.8 | 114 |
| 160 | 15.1 | 43.1 | 109 |
| 240 | 16.5 | 40.9 | 105 |

Those machines' packets go through tunnels on their own cores, so this probably overstates it. In a second run, at 110 µs (15.0 and 40.6 ms), sending every abort at once cost 0.9 ms of median and 2.5 of p99,
and sending nothing early saved 1.1 and 2.2. Six log entries under way in place of three gained nothing, and nor did asking all of the catalog's replicas for timestamps.

**But long waves hurt whoever takes several steps in a row.** `3530a2a` has a rest of 140 µs and four early writes. On one machine it used about a tenth less CPU, and the p99 of buyers who got seats was 20 to 22 ms
against 18 to 27 for `b30e4a1`. But that of the refused was 47 to 49 against 35 to 42: an interactive buyer reads and commits twice. On the network, racers' p99 was 130 against 94 (one run each), and `doors-open.toml` had 144.

| on one machine, one short run each, on a noisy host | p99 bought | p99 refused | undo, p50 and p99 | µs of CPU |
|---|--:|--:|--:|--:|
| 70 µs, 12 early writes for reads and aborts | 32 | 60 | 2.6, 9.2 | 215 |
| 140 µs, 4 such | 30 | 59 | 2.8, 10.2 | 193 |
| 140 µs; reads and contended branches go early, aborts wait | 31 | 52 | 6.1, 13.3 | 207 |
| 100 µs, likewise | 22 | 40 | 4.6, 11.3 | 207 |

**Decision.** A rest of 110 µs, and 24 early writes for reads, contended branches, and the aborts that free a guarded key such as a seat. Other aborts wait for the wave. That exact setting was chosen between the
measured ones, and timed only in [the final runs](runs/benchmarks.md#97ab23f-and-the-fixes-after-it).

**Wrong guess.** We expected wake-ups to be most of a shard's CPU. A third as many waves saved 11%.

## Before waves: pacing syncs, turns and writes

(This describes the design with two forced writes. Waves replaced it.)

**Problem.** Untuned, 162 processes on one machine could not hold peak: p50 785 ms and p99 4,955 ms,
with syncs taking 6 to 7 ms at the median. Every shard synced three disks as fast as it could, so the
decision groups, which everyone waits for, queued behind them.

**What was tried.** Single runs of 12 to 15 seconds with 1 or 2 million accounts, on shared machines,
so they show directions and not much more. [The next section](#before-waves-the-pacing-of-syncs-compared) has
repeated runs. Times are for buyers who bought, in ms.

| change, cumulative | p50 | p99 |
|---|--:|--:|
| *on the benchmark machine* | | |
| none | 785 | 4,955 |
| only two replicas of a shard sync at once; 8 ms between entries | 199 | 709 |
| the same for decision groups; coordinators take a turn every 0.7 ms | 119 | 493 |
| stores take a turn every 1 ms | 63 | 586 |
| *on the development machine, after [cache-misses.md](cache-misses.md), with 3 or 4 cores taken by other work* | | |
| messages to shards go in rounds; rests adapt to the disk | 97 | 760 |
| the same, stores at a lower priority | 48 | 165 |
| the same, stores kept off some cores instead | 34 | 73 |
| up to 12 ms between entries instead of 8 | 33 | 59 |

**What is there now.**

- *A partner.* One follower gets each entry at once, and the other a bundle every 60 ms, or as soon as
  the partner is late. That saves nearly a third of all syncs.
- *Rests.* A sync slower than a free disk's has met a queue. That one signal sets the rest between a
  leader's entries and between its turns, so a quiet cluster waits for no timer.
- *Rounds.* A coordinator writes to all shards together, then rests in proportion to how many there were.
- *Cores.* A local cluster with more shards than cores keeps the coordinators to three in ten, and
  the stores to the rest. Only keeping the stores off a quarter was not enough at full size: that fell
  behind in three runs of three, and this held in two of two (one of them pinned by hand).

**Wrong guesses.**

- That the disk was the limit. Once syncs were paced it was the scheduler: with a sixth of the machine
  idle, the generator still ran hundreds of milliseconds late.
- That pinning each store node to one core would keep its caches warm. It gave p99 5,544 ms, because a
  hot shard then shares its core with five others.
- That the node could time its own syncs. It heard of them only after its rest, so the rest fed
  itself: at 1,000 checkouts a second p50 was 17 ms. Timed on the disk's thread, it was 3.
- That a slow sync always means a queue. On a machine whose disk was simply slower, `medium` rested
  at 800 checkouts a second and had a p50 of 15 ms. The rest is now also capped at 0.25 ms for each
  shard in the cluster. At 162 processes and half of peak the rest still costs more than it saves.

## Before waves: the pacing of syncs, compared

162 processes share one disk, which gives about 25,000 syncs a second. [Pacing](#before-waves-pacing-syncs-turns-and-writes)
spends fewer in two ways: a leader rests between entries, and only one follower gets each entry at
once. Is each worth having?

In commit `f25c775`, `LEDGERLINE_TRIAL` turns them off: `no-rest`, `both-followers`, or `no-pacing`
for both and the rest between a node's turns as well. We ran `peak.toml` on `brambleway` with
`--accounts 1000000 --time-scale 0.15`, in turns, on [the usual machine](runs/benchmarks.md).
All audits passed. Cells have the runs in order, and times are in ms.

At half the rate, 40,600 bought a second. The three rounds had 6, 185 and 25 s of host wait.

| | p50 | p99 bought | p99 refused | thousand syncs/s | cores |
|---|--:|--:|--:|--:|--:|
| paced | 24, 29, 25 | 51, 76, 47 | 48, 92, 49 | 14, 11, 13 | 13.8 to 14.4 |
| no rest | 25, 26, 25 | 36, 36, 40 | 49, 50, 51 | 22, 21, 21 | 15.5 to 15.8 |
| both followers | 24, 25, 27 | 49, 56, 65 | 52, 57, 61 | 18, 18, 17 | 14.7 to 15.5 |
| no pacing | 32, 72, 39 | 50, 148, 73 | 62, 180, 85 | 24, 13, 19 | 17.6 to 19.8 |

At the full rate, 81,200 a second, with 11 s of host wait in all. Time ran out before a third paced run.

| | p50 | p99 bought | p99 refused | generator late, p99 | thousand syncs/s | cores |
|---|--:|--:|--:|--:|--:|--:|
| paced | 28, 29 | 85, 92 | 80, 111 | 24, 20 | 12 | 20.2 to 20.5 |
| no rest | 32, 32, 33 | 85, 80, 78 | 86, 88, 78 | 2, 2, 2 | 16 to 17 | 21.6 to 21.9 |

Some pacing is clearly better than none, and one eager follower saves a quarter of the syncs.

**The rest between entries did not win as we expected.** It saves a third of the syncs, about
1.5 cores and, at the full rate, 4 ms of the median. But without it the winners' p99 was better in
every run at half the rate, and no worse at the full rate. These figures came too late to act on,
and the rest has been retuned since this commit. Trying the current code without it is the next
experiment.
