# Quick failover

**Problem.** A leader whose process dies is replaced at once, because its connections close. One that loses power, is paused or is cut off says nothing.
Its followers waited 550 to 850 ms, and at peak a buyer waited up to 1.6 s. The aim is 0.7 s, without elections in a cluster that is merely busy.

**Decision.** Heartbeats go every 50 ms. A follower gives up on its leader after 250 ms, and the followers then stand in turn, 50 ms apart:
`crates/replica/src/consensus/election.rs`.

## What makes the short timer safe

- **A pre-vote** changes nothing unless a majority has lost the leader too.
- **Only the followers' wait is short.** An election that has begun gets 250 to 500 ms, and the next one 550 to 850 ms, so slow disks still elect somebody.
- **Standing in turn**, where there was a random wait. A random wait must be long beside a round trip and two syncs, or it splits the vote.
- **A leader that is late sends its heartbeat at once.** Timers count turns, so one with turns of 200 ms would otherwise speak only every 400 ms.
- **A leader that has stumbled gets longer**: three times its last silence, up to 750 ms, and back to the usual within ten seconds. This was added after a run on a badly crowded
  machine. The price is that failover is slower on just such a machine.

## Measurements

Old and new servers ran side by side under one generator, on `medium` at 800 checkouts a second. The machine was shared, its host took 40 to 50% of
its cores, and a second without any fault had waits of 100 to 600 ms. So these show a difference, and do not show that the aim is met. Each is the longest
wait of any buyer who came in the second of the fault, in one run. The old build is `b30e4a1`, so the new one differs in more than its timers.

| leader of | paused, old | paused, new | killed, old | killed, new |
|---|--:|--:|--:|--:|
| a decision group | 890 ms | 556 | 153 | 207 |
| the catalog | 907 | 417 | 212 | 292 |
| the busiest shard | 1,152 | 835 | 318 | 636 |

In two earlier runs of the new build, five pauses of a decision leader cost 522 to 836 ms, one of the catalog's 418, and one of a shard's 513. In the simulator, which has
no such noise, each of the three holds up a commit for under 500 ms. It has not been measured at peak.

For needless elections, `surge.toml` ran at a tenth of its rate with all 30 nodes and the generator on four cores, which is far beyond what they can carry.
The old build had 33 elections, and logged 28 handovers for ill health. The new one had 4 elections, and logged none. So a node that gets no core for a third of a second can still be deposed.

## Wide groups

With five of twelve dead, the fifth in line stood after 500 ms, and two dead shards added 70 ms of roll call. The script that demands under 500 ms had passed only
because its seed drew the hint that the leader's connections had closed. When that draw changed, it took 559 ms.

The first two followers keep their 50 ms, so groups of three are as they were. The others now stand 25 ms apart. That is too little beside a slow sync, so one that hears
a pre-vote with a log as long as its own goes back to its old place in line. Each cell is the longest stop of reads in 60 seeds of that script, with the two shards dead, in ms.

| the later followers stand | three dead | four | five |
|---|--:|--:|--:|
| [two in each tick](quick-failover-two-in-a-tick.patch) | **736** | 448 | 472 |
| one in each tick | 448 | 473 | 498 |

Two in a tick split the vote in at least three runs of the first cell. A rival gives way by ignoring the other's grant, which settles nothing where members are to spare.
The margin with five dead is thin. The roll call's grace of 50 ms ends only with a tick, so 20 ms more are to be had there.

## Keeping one's place in admission

After a failover every window is small, so a transaction waits in several lanes in turn. It went to the back of each, so those who had waited longest could be begun last.
Lanes are now in order of arrival at the leader (`8ee1a64b`). `medium` with groups of five, on 16 cores with data in memory, had 40,000 buyers a second. Nodes were paused for 4 s.
Cells have the worst second's p99 and the longest wait, in ms, from one run of each build. Both audits passed.

| paused | before | after |
|---|--:|--:|
| a decision leader | 326, 383 | 313, 370 |
| the catalog's leader | 395, 469 | 307, 435 |
| two decision leaders, and one of `seats` | 466, 606 | 345, 462 |
| a decision leader, and one of `payments` | 471, 584 | **526, 677** |

So 500 ms is still missed where `payments` fails over, and we did not trace why. The 1.1 s that a cut-off machine cost [on 54 machines](runs/scale.md#on-a5a4be66) did not show here.
A second's wait in the lanes would explain it, and so would a lease that had been stretched to 750 ms.
