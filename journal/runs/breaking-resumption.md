# Trying to break resumption without an operator

An independent check of [partial power cuts](../a-smaller-failure-is-never-worse.md), [pleas for a last vote](../bugs/resumed-leader-leaves-no-leader.md#the-third-try), [the limit on old disks](../a-limit-on-old-disks.md) and [healing from the last replica](../healing-from-the-last-replica.md), at `e7f77612`.
It found no lost sale and no wrong answer. It found two ways to need an operator where c05bddb9 went on once every machine was back:
[`needless-two-histories`](../bugs/needless-two-histories.md) and [`power-cut-while-healing-two-losses`](../bugs/power-cut-while-healing-two-losses.md).

## On real processes

Sixteen buyers competed for seats, and read each other's sales. Their record was held against the outcomes and the stores. The clusters had four cores of a machine whose load was over 200, and their data in memory, so no write was torn.

| run | result |
|---|---|
| `random-power-cuts.py`, 44 cuts: twelve hosts by default and with limits of 1 and 2, six with a limit of 1, and six and twelve beside c05bddb9 | About 55,000 ids agree. Without old disks, sales resumed within 2.4 s. With as many old as allowed among just enough members, they waited for the rest. |
| `ordinary-failures.py -- --old-disks 1`, with its eight buyers | Thirteen rows sold within 2.4 s. **With syncs of 80 ms it took 5.4 s**, which misses the five. |
| Two losses, and then the survivor's disk old or empty, or a power cut | All seven healed, and every sale was there. With both together, see the second bug. |
| A partial cut that kills a host during a split, on twelve hosts with default spares | All six splits ended. One began again. |
| The same on six hosts with three spares each | Sales went on. **The four that were cut before the handover waited for the host,** since healing had taken the spares of its zone. |
| A coordinator that cannot store a higher limit | It exits, the command names it and fails, and the others sell. |

## In the simulator

| script | result |
|---|---|
| `compound_failures`: parcels, torn writes, a limit that is changing, old disks and a second cut | 60 seeds pass. |
| `resumed_even::nor_if_a_witness_is_harmed_during_the_election` | 200 seeds forget no outcome. In 67 a plea elected a leader, and 99 waited. |
| Two losses, and further failures at random | **20 of 40 seeds needed an operator, and 17 still do:** the second bug. |
| A dead replica beside an old one, in a whole or partial cut | 49 of 50 seeds pass. The other is the first bug, by its symptom. |
| A second machine that is resumed unseen, in eight variants | That follower was exposed each time, and the group waited. So the risk that its author names was not reached. |

## By reading

- A second unseen resumption is outside c05bddb9's guarantees. One that the hypervisor reports restarts the node, which is then no witness.
- `Succession::has_no_loss` can miss only a loss that an operator has just accepted, and then only its record.
- A former holder beside five old disks, as [the limit's page](../a-limit-on-old-disks.md#what-remains) describes, also needs the newcomer to be away. That rule is as in c05bddb9.
- During an upgrade, a founder of c05bddb9 takes the first coordinator's word. If that one has restarted since the shard had a leader, it can begin an age for no reason.

## Not tried

Pleas under a limit, a first copy onto a full disk, disks that are really full, the census race itself, and the peak.
