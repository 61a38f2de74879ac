# Waves

[One clock](one-clock.md) has the present design, which grew from [the last section](#one-kind-of-wave).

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

Three entries stay because [a real network](real-networks.md) needs them. Early validation now costs
nothing on one machine.

**What went.** All of [the pacing of syncs](sync-pacing.md): rests, the partner follower, and the guess at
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
