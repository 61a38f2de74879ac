# Pings in turns

**Problem.** Five times a second, every decision leader pinged every shard's leader, and was pinged by it. Once leaders were slow their followers
did the same, and if one shard was down they all pinged every replica. So the pings grew just when a cluster could least afford them.

**Decision.** Links that are well take turns: a decision leader pings about eight shards in a round, and a shard's leader two decision groups. The rest are presumed to
be as they were. A link is pinged in every round once it has missed an answer, lags, or holds up a request. A node's replicas share their pings.
A leader names the groups that it has trouble with, and its followers presume nothing of those, or they would seem to reach a shard that has just died.

## What it gains, by itself

In the simulator, with twelve decision groups of five and fifty shards (`testing/sim/tests/scripted/pings.rs`):

| | before | after |
|---|--:|--:|
| The placement's messages a second, idle | 14,180 | 4,004 |
| While every link is slow | 58,420 | 11,672 |
| While one shard is down | 101,740 | 8,160 |
| A sale that meets a cut between two leaders | 1.06 s | 1.06 to 1.68 s |

The last row is the price: such a cut is found at its turn, or when a branch is 400 ms late. A leader that limps on all its links still goes within two seconds.

Real processes: an idle `ledgerline dev --shape brambleway`, 162 nodes on eight cores of a busy 32-core machine. Release builds ran in turns, and each was measured for 8 s from `/proc`.

| | before | after |
|---|--:|--:|
| Cores | 1.37, 1.92, 1.75 | 1.51, 1.52, 1.39 |
| Wake-ups a second | 20,759, 20,802, 21,509 | 16,744, 16,432, 16,353 |

The machine's other load moved the cost of a wake-up between 66 and 92 µs, so the first pair shows a loss. The count of wake-ups is the steadier figure. It was not measured under load.

## The aim was missed

The aim was an idle cluster under one core, and the guess that pings were most of the cost was wrong. Time goes with wake-ups, and many pings shared theirs.
By count, the replicas' ticks of 25 ms make 6,500 a second, and the shards' heartbeats up to 4,000. Those alone come to nearly a core. To go lower, an idle
follower would have to sleep from one heartbeat to the next, and count its ticks afterwards. That changes how it tells its own stall from its leader's silence, and was not tried.

## Other options

- *A round of one second.* A prototype took an idle cluster from 2.8 cores to 2.0, but every limping leader would stay five times as long.
- *No followers measure.* Then nothing can be compared, and no leader moves.
- *Ping only links that carry no votes.* It saves nothing in an idle cluster, and a vote gives no round trip. Not built.
