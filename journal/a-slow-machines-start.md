# A slow machine's start

## The problem

After [a power cut of 54 machines](runs/scale.md#faults-at-the-peak), the catalog had a leader only 3.1 s after the first node started. We suspected the build, since an earlier one had taken 1.5 s.

The logs point at one machine. After a power cut a group needs every member. The seven groups without `coordinator-5` had leaders after 0.7 to 2.2 s, and its five after 3.0 to 3.1 s.
Its host had been taking 2.0 to 2.4 of its 4 cores just before. Against the quickest coordinator:

| step | `coordinator-5` | quickest |
|---|--:|--:|
| From the first node's start until its recovery began | 0.8 s | 0 |
| Recovering five replicas, one after another | 0.95 s | 0.15 s |
| From listening until a peer had its answers | 1.07 s | |

A profile of a restart among 204 local nodes showed what fills the last step. The core thread does about 220 ms of work, much of it TLS handshakes with 192 store nodes.
Its dials to its own groups' members took turns with all of those, four to a turn, at each step of the handshake.

## The changes

- The data directory's ancestors are synced once, and not again for each replica.
- The replicas are recovered side by side. That raised a starting coordinator's peak memory from 81-85 MB to 93-100 MB, with short logs.
- A coordinator's own dials to other coordinators skip the rotation of handshakes.

To go on without the slow member would be quicker still, but a rebooted majority cannot tell its disks from old ones.

## Measurements

All 204 nodes ran on one crowded machine, with TLS. They were killed and lost their witnesses. `coordinator-5` started last, with cold files, and signals let it run for a fifth of the time.
The builds took turns. Each cell is in seconds from that node's start.

| | `d786d35b` | with the changes |
|---|---|---|
| Recovery alone | 4.56, 8.01, 2.44, 0.79, 1.30, 1.80 | 0.91, 0.75, 0.80, 0.57, 0.65, 0.37 |
| It listens | 4.8, 8.8, 2.7, 0.9, 1.4, 2.1 | 1.3, 0.9, 0.9, 0.7, 0.7, 0.4 |
| The last group has a leader | over 14.5, 20.8, 8.8, 5.5, 4.8, 5.0 | 8.5, 3.0, 2.2, 1.7, 1.9, 1.0 |

An earlier trial showed no gain: 1.6, 4.7, 1.8 and 1.6 s against 2.2, 3.9, 4.1 and 1.1 s. There the other 203 nodes shared four cores, so they were probably the slower side.
The changes were not timed alone. The first row shows the second one's effect.

## A paused leader

The same runs cost a buyer up to 754 ms when one machine fell silent, against an aim of 500. Followers wait 250 ms, and the first stands 50 ms later, so that the others have given up too.
At 12,000 checkouts a second on six cores, pausing a decision leader cost at most 429, 365 and 465 ms, the catalog's 643 and 489, and the busiest shard's 540 and 1,148. A second without a fault had up to 676.
So at best 65 ms follow those 300, and reading the client and the directory showed no timer among them but a sweep of 20 ms.
We take the worse cases for [the longer patience](quick-failover.md) that a leader gets after it has stumbled, up to 750 ms, and have not confirmed that. It prevents needless elections on crowded hosts, so nothing was changed.
