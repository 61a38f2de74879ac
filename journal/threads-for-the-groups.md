# Eleven groups, and threads for their followers and sockets

**Problem.** On 54 machines the default cluster stopped near 100,000 checkouts a second. Four leaders' core threads were full, and eight coordinators were nearly idle.
The goal is 500,000. A node then leads 45,000 a second and follows 455,000 in ten groups, and one thread did all of that, with the sockets.

**Every real run below shared its 32 cores with builds, at a load average of over 100.** So waits say nothing, and CPU is compared only between nodes of one run.
Nothing here has been run at 500,000 a second, or on several machines.

## Eleven groups

`init` now gives each of the coordinators' hosts one group to lead, however wide the groups are. A busy group's next in line leads a late group.

| idle `brambleway`, all twelve coordinators, one run each | four groups | eleven | eleven, with followers that rest |
|---|--:|--:|--:|
| Cores | 0.28 | 0.65 | 0.51 to 0.55 |
| Packets a second | 3,300 | 7,800 | 7,000 to 8,700 |
| Written, MB/s | 0.14 | 0.16 | 0.16 to 0.18 |
| One coordinator's memory, MB | 21 | 42 | 34 |
| Its disk, MB | 51 | 139 | 139 |

So an idle group costs each member 0.003 of a core, 55 packets a second, 2 MB of memory and 13 MB of disk. The packets are heartbeats and pings. Fewer would slow a failover, and were not tried.
A follower *rests*: it has a turn only after an input of its own, or for its tick. Every replica used to have every turn.

**With the old rules for opening, the peak opened all eleven and collapsed.** A slow disk shut a log's window, which doubled the count. Each new group wrote its first files
and its young trail on twelve members, 420 MB/s in all, and syncs took 37 ms at the median. Clients with full windows doubled the count again. The rules are now:

| the machine | what opens groups |
|---|---|
| Slow syncs, or coordinators that share it and queue for cores | Only a thread that runs for 0.8 of its time, and one group at a time. Full feeds open up to four. |
| Shared, with room | Metered work and full queues, [as before](open-groups.md). |
| A coordinator's own | Those, and a thread that runs for 0.6 of its time. That counts only up to 2.5 times the metered work, since a thread with time to spare takes smaller turns. |

The meter says 11 µs a checkout, where a virtual machine with TLS took 39. By the meter alone the peak would have had three or four full leaders there. By a model of those costs it now has eight, and 20,000 a second have two.
A client's full windows spread its ids over four groups at most. The next overloaded peak kept to four or five groups, and half the peak to two. The thresholds are guesses.

| what else eleven groups touch | |
|---|---|
| A shard's takeover | 40 ms from the crash to a sale in every group, against 38 with four, in the simulator. |
| A power cut | 258 and 310 ms to a sale in every group in two builds, against 258 with four, on the simulator's quick disks. Each node opens twelve replicas, which that leaves out. |
| The change feed | An idle group logs a watermark for a reader every 20 ms, at 24 syncs each: 10,800 a second with nine idle groups, against 2,400 with two (calculated). It now pauses for 55 ms with eleven groups, which leaves 3,900. The feed is up to 35 ms later. |
| An application's own ids | They keep all eleven busy. At 0.6 of the peak on one machine, that had 13,500 syncs a second and 470 MB/s of those first writes, and buyers gave up. At 10,000 a second, with TLS and both kinds of thread forced on, it had 32,000 syncs and 9.6 cores. So a group now counts as busy, for [longer ticks](a-lighter-leader.md), from 300 ids a second and not 1,000. That was not measured. **On one machine, give such ids fewer groups.** |

## What a follower's thread does

With two busy groups at 41,000 a second, a follower's core thread took 0.27 of a core. Applying was 0.04 of that, or 0.9 µs a commit. The rest is flat, and is mostly paid for each tick and not for each commit:
the kernel has 28%, the replica 15%, and encoding 8%. At 500,000, applying alone would take 0.4 of the thread.

| option | verdict |
|---|---|
| A node for each group, in one process | It loses the guard of `newest_logged`, and no running cluster could adopt it. |
| Followers turn side by side, and the turn waits for all | The leader would wait for the slowest. |
| A follower's whole turn on its group's thread | Each message and sync would cross threads twice. That is three more waits for the core thread before each acknowledgment, and a wake-up costs about what a small turn does (estimated). |
| **Lend the replica to its group's thread, only to apply** | Chosen. One wake-up for each entry, while the disk syncs the next. |
| **Lend the sockets to one more thread** | Chosen, as the last resort. [It had lost](a-thread-for-the-network.md) where it was always on, on machines of four cores. |
| A socket for each group, on that group's thread | Not built. It is the next step if the network's thread fills. |

A loan is a job like any other, so the simulator drives the same code. Half of its seeds lend every follower, with a thread that is now and then 40 ms late.
The sockets' thread only delays messages, and has tests on real sockets.

| guard | why it holds |
|---|---|
| The hypervisor's check | A group's thread has no input and no output. The sockets' thread gets messages only after the check. |
| Nothing leaves after a disk fault | A failed job is never held back for a lent replica. |
| Receipts | The whole network moves, so one thread has them at a time. After a jump of the clock it is taken back, and what it had read is dropped. |
| `newest_logged` | A lent replica acknowledges nothing, and the notary has a figure that covers all that it had. `testing/models/loans.py` checks that. |
| A stalled node blames no leader | A replica hears its held inputs before it counts a tick. The core thread waits for a network thread that has not looked at the sockets for 10 ms. |

## What they gain

`peak.toml --shape medium --rate-scale 0.5`, with two busy groups. [A patch](threads-for-the-groups-switches.patch) forced the threads on for the even coordinators only. Both audits were clean. Each figure is of three or four followers, in cores.

| run | | core thread | its group's threads | the network's |
|--:|---|--:|--:|--:|
| 1 | One thread | 0.27 | | |
| | Loans | 0.23 | 0.04 | |
| 2 | One thread | 0.20 | | |
| | Loans, and a thread for the sockets | 0.10 | 0.04 | about 0.1 |

So the two halve the core thread's work as a follower, for about a fifth more CPU. The leaders' core threads took 0.65 in the first run, and 0.40 with the sockets' thread in the second, which had a later build.
Neither is used unless the core thread is busy and queues for a core for under 0.08 of its time (`crates/coordinator/src/shared/cores.rs`). Both stop at 0.16.

One more run had TLS and all eleven groups busy. Every follower was lent, and the sockets changed threads three times a second. A decision leader was killed, another paused, and a shard's leader killed.
Nobody gave up, the longest wait was 1.1 s, and both audits were clean.

**Wrong guesses.** We expected applying to be most of a follower's work, and it was a seventh. The notary's first script saw no messages, since a script's sieve is shown them without their pledges.
A takeover seemed to take 250 ms longer with eleven groups, but only the dice had withheld the news of the crash.

**What fills next** is still the core thread: its leader, and each group's messages for every tick. Longer ticks when all groups are open would lower both.
