# Long ticks and loans on separate machines

**Problem.** On twelve coordinators of 4 cores and 42 store machines of 2, release 0.4's peak had a median of 107 ms, where [the limit is about 27](runs/separate-machines-after-0.4.md).
A leader's core thread ran for 0.7 of the time and queued for a core for 0.25, and a commit waits for such threads a dozen times. Both remedies missed that case.
[Long ticks](following-many-groups.md) needed 0.8 of running alone, and [loans](threads-for-the-groups.md) needed queueing of under 0.08.

The machines are virtual, on crowded hosts, and their network is tunnels that run on their own cores. Their processors differ by up to a factor of two. **No run on this page was audited,** and the builds had no LTO.
[The audited runs](runs/separate-machines-after-0.4.md) have the changes together.

## The trials

[A patch](long-ticks-on-separate-machines-switches.patch) to `343e2fca` changed its switches by the wall clock, at the peak's rate, with TLS and a million accounts.

**One switch at a time showed next to nothing.** Three turns of 3 s for each of 24 variants gave medians such as 175, 117 and 126 for one and the same, since the hosts' noise lasts as long as a turn.
So two later runs drew *every* switch at random for each turn of 2 s, 96 and 80 times, and fitted the logarithm of the second second's wait to the switches and a slow drift. Each switch is then on in a quarter to a half of all turns.
The figures are each one's own effect, averaged over the others, in percent. They had six groups and `--own-ids`. A median's standard error is 3 to 5, and a p99's 5 to 11.

| switch | median, first run | second | p99, first | second |
|---|--:|--:|--:|--:|
| Ticks of 10 ms, in place of about 8 | −3 | | −6 | |
| Of 14; 16 | −9 | −16 | +3 | −10 |
| **Of 22; 24** | **−15** | **−20** | **−22** | **−21** |
| Of 34 | | −16 | | −13 |
| **Followers are lent, despite the queueing** | **−9** | **−9** | **−12** | **−6** |
| The core thread has a core of its own, by affinity | −16 | −13 | −18 | −6 |
| Its niceness is −10 | | 0 | | −3 |
| The other threads never preempt (`SCHED_BATCH`) | −5 | +7 | −13 | +3 |
| A thread for the sockets | | +1 | | +5 |
| Couriers and packing threads even when cores are scarce | | −1 | | +2 |
| Entries are packed on the core thread | +4 | | +5 | |
| A turn's work is 0.5 ms in place of 2; 0.15 | 0; +5 | | +9; +16 | |
| Batches of timestamps 8 ms apart; a third of a batch's time apart | +1; −3 | | −9; −7 | |
| Half of that time apart, and at any moment of the tick | −1 | 0 | −6 | −9 |
| An entry every 7 ms, whatever the tick | | +2 | | 0 |
| No round of confirmation for a parcel | −1 | | −1 | |
| A commit waits 2 ms for its parcel's tenth member | +2 | | −2 | |
| The three slowest followers get bundles | 0 | | −5 | |
| No parcels | +4 | | +10 | |

The gains overlap. These are the medians of the turns that had each combination, whatever their other switches, with 7 to 14 turns in a row of the table.

| | median | p99 | a leader's thread runs; queues | its turn, as a message meets it | a follower's messages a second |
|---|--:|--:|--:|--:|--:|
| Neither | 127 | 423 | 0.70; 0.25 | 4.7 | 3,000 |
| Loans | 107 | 446 | 0.65; 0.29 | 3.2 | 3,200 |
| Ticks of 22 or 24 | 99 | 342 | 0.67; 0.25 | 3.0 | 2,100 |
| **Both** | **84** | **309** | 0.64; 0.27 | 2.3 | 2,500 |
| Both, and a core of its own | 79 | 301 | 0.63; 0.22 | 1.6 | 2,300 |

The thread is nearly as busy in every row, since one with time to spare takes smaller turns. So its turns' length is what shows the relief.

## What a follower's thread does

`perf` on the machines, in percent of the core thread. It has no call graphs there, so inlined code counts as collections and iterators.

| | a leader | a coordinator that leads nothing |
|---|--:|--:|
| System calls, faults and interrupts | 13 to 17 | 25 to 27 |
| The coordinator's and the protocol's own code | 21 to 25 | 6 to 12 |
| Replicas | 5 | 8 to 12 |
| Copying and allocating | 16 to 17 | 10 to 16 |
| Encoding, TLS and checksums | 12 to 16 | 9 to 13 |
| Collections and iterators | 19 | 18 to 22 |

**It is flat, and no rewrite of one part would give a tenth.** With call graphs, on one machine, a follower spent 33% on its sockets and messages' bytes, 21% applying, 6% as a notary and 5% waking its logs' threads.
Half of the notary's share is to unpack an entry that will be unpacked again to be applied. That was left, as too small to measure here.

One thing stood out. **The catalog's leader spent a tenth of its thread looking for a silent group,** with eleven groups: in every turn it searched the census for each member of each.
It now looks only at a group that has not been heard from. That gain is known from the profile alone.

## Decision

- **A thread is full if it runs or queues for 0.8 of its time,** and its ticks are then four times as long, which is 22 ms with fifty shards. The earlier 2.5 was fitted to the simulator.
- **A coordinator that is alone on a machine of four cores or more lends whenever it is busy.** A third of those cores were idle while the thread queued. We infer that the threads which it wakes take its core.

**Not kept: a core of its own.** It won by itself, but added only 5% to the other two. A pinned thread cannot leave a core that another program has pinned too, and a node cannot see that from inside a container.

**Not kept: counting the catalog as two groups** when leaders are placed. It was on in all runs but the first, so it has no comparison, and with [six groups](a-fixed-number-of-groups.md) five machines lead nothing anyway.

**Wrong guesses.** A simulation had promised a quarter from loans and 6% from long ticks, and it was nearly the other way round. We expected shorter turns to help most: they made replicating 6 to 16% quicker, and the leader's own queues longer by as much.
Each node asks for up to 330 batches of timestamps a second, which looked like the catalog's burden, but fewer gained nothing that can be told from noise.

**Not measured:** quick, uncrowded machines, where a thread that is full would also get the longer ticks. A busy leader's wave ends its tick once it has 5,000 messages, which bounds that cost.
