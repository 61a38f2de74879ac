# Healing and growing, against their goals

## One machine

[The drill](../../testing/drills/lifetime.py) ran on the nodes of `4af2416e` with [the quicker start](../a-slow-machines-start.md). It has 7 coordinators, 6 store hosts and 6 shards, with TLS.
All nodes and the generator shared six cores, and the disk was busy with other work. The load was 10,000 checkouts a second. Nobody gave up or vouched, and both audits passed.

| | a cluster that `f7c2f21` made | this build's |
|---|--:|--:|
| Splitting the busiest shard | 6.4 s | 4.1 s |
| Adding a store | 0.2 s | 0.2 s |
| Removing a running host, after adding one | 5.7 s | 5.5 s |
| Longest wait meanwhile | 345 ms | 163 ms |
| Whole again, after losing a store's host and a coordinator | 33.7 s | 33.8 s |
| The same again | 34.6 s | 34.8 s |
| Rebooting the other nine hosts in turn: longest wait | 287 ms | 418 ms |
| A shard serves, with its leader dead and another replica rebooted | 1.8 s | 1.8 s |
| Longest wait for that | 2,191 ms | 2,020 ms |
| p99 of each 10 s with no change or fault | 17 to 57 ms | 14 to 34 ms |
| p99 of those with a copy | 60, 164, 48, 194 ms | 51, 55, 55, 245 ms |

After the changes, two old snapshots and a resend gave the same answers as before. A third run, at 2,000 a second on crowded cores, passed too.

**A p99 within twice the usual while copies run is not shown.** The phases of 194 and 245 ms include the first reboots, and that of 164 ms may include a kill. So the second run left pauses between its steps, and printed each second.
The usual second had about 30 ms. Each copy had one second of 69 to 129 ms, and others of up to 64. The tables were tens of megabytes.

Two earlier tries stopped on mistakes in the drill: an option that `read` refuses, and a comparison that included `stale`, which rightly changes.

## What a copy costs

[A drill of its own](../../testing/drills/copies.py) lines each second up with the nodes' logs. It ran once at each rate on `2e0bedf7`, with all nodes and the generator on eight cores, and a disk that was busy with other work. Nobody gave up, and both audits passed.

| p99 of a second, in ms | 10,000 checkouts a second | 25,000 |
|---|---|---|
| Calm: the median, and the worst | 20, 91 | 49, 264 |
| With the kill of a store's host, and of a coordinator | 90, 78 | 156, 88 |
| With shards' copies | 15, 34, 24 | 61, 127, 108, 74, 70 |
| With a decision group's copy | 21, 20 | 49, 60 |
| With a hand-back to a new member | 21, 22 | 70, 94 |
| The worst with a copy, over the calm median | 1.7 | 2.6 |

At 10,000 the slow seconds were the failovers, in which a new leader takes about 100 ms, and not the copies. A trial run agreed: 91 ms with a kill, and at most 33 with a copy.
The earlier drill timed its steps from before the load had begun, and we could not line its slow seconds up with anything.

At 25,000 **the goal is missed**, though some calm seconds were worse still. We suspect the shared cores: a copy is not paced, and its jobs and its source's checkpoint do not stand back for other work.
That is not shown. Pacing was not built, since it lengthens the time for which a group has one copy too few.
[A later search](../what-a-copy-costs.md) found another cause.

## The drill again

On eight cores, with clean audits and nobody giving up:

| | `a1c49abf`, on a cluster that `f7c2f21` made | with the change of `7a6c9f80` |
|---|--:|--:|
| Whole again, and again | 33.5, 34.0 s | 33.2, 33.8 s |
| Rebooting the other hosts: longest wait | 341 ms | 293 ms |
| A shard serves, with one replica dead and one rebooted | 1.9 s | 1.8 s |

[The drill for the peak](../../testing/drills/peak.py) ran once, on a cluster that `f7c2f21` made, but at a tenth of the rate and with its data in memory. The longest wait was 239 ms.

## 54 machines, at the peak

One run, with TLS and 81,293 bought a second. A host was added in 0.1 s, the busiest shard split in 14.4 s, a store added in 0.4 s and a host removed in 6.1 s.
Nobody gave up, the longest wait was 413 ms, and the audit of 9.4 million ids passed. It was a trial build whose settings for waves took turns, and the hosts took 21% of the cores.

## The simulator

A thousand nodes lost a zone of 334, and every group was whole after 32.2 s. They were idle and nearly empty.

In the story `split`, 6 of 541 runs had moved a replica during a split. In the first 81 of `upheaval`, a parent's member moved in 21 and an heir's in 21. A shard was refounded in 25, and a group closed in 58.
Of 3,322 runs with fresh seeds, one failed, with no wrong answer: [a split began after its request had timed out](../bugs/bugs-found-by-simulation.md#a-split-that-began-after-its-request-had-failed).
A further batch was stopped, with its results unread, because one run was [a storm of messages](../bugs/bugs-found-by-simulation.md#corrections-that-multiplied).
That is far short of 20,000 seeds. A run that leaves a group waiting with too few good disks checks only that no outcome has changed: 2 of those 81.

The [farewell](../a-leaders-farewell.md) hid two planted bugs of the hand-back, since the shard then served after all. Their scripts now also demand that it is not handed back.
