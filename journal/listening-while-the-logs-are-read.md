# Listening while the logs are read

**Problem.** After a power cut under load, [outcomes took 7 to 10 s](bugs/slow-start-at-the-peak.md) with 204 nodes on one machine, and what followed the start had never been traced.

## Where the seconds go

Twelve coordinators in groups of twelve, two decision groups and 18 store nodes, with TLS, sold a tenth of the peak on eight cores. Their disk was a loop device in memory.
Every node was killed, lost its witnesses and the file system's cache, and was started again while the buyers kept coming. No write was torn. [A patch](listening-while-the-logs-are-read.patch) has the script, the extra lines of log and the switches.

Each cell is the second, from the first process's start, at which half and then all had got that far. These are the last two of six cuts in turns, on one build. Other work shared the machine, and the nodes got five to six cores.

| step | before | after | what it waits for |
|---|--:|--:|---|
| The process has claimed its directory | 0.06, 0.09 | 0.08, 0.14 | A sync of each directory above it |
| A store node has read its log | 0.54, 0.58 | 0.53, 0.60 | The device: 0.6 GB, of which 0.09 is records |
| A coordinator has read its logs, and opened its tables | 0.78, 0.95 | 0.79, 0.84 | The same: 1.6 GB, of which 0.4 is records |
| The Rust client has reached it | 0.81, 0.97 | 0.83, 0.84 | Nothing. The port is bound before the reading |
| A shard has rejoined, and has a leader | 0.75, 0.83 | 0.76, 0.81 | Its slowest replica |
| A coordinator has applied its logs again | 0.99, 1.22 | 0.86, 1.04 | Its core thread, which before also made the handshakes |
| It has dialled, heard all the others, and taken a generation | 1.19, 1.25 | 0.96, 1.02 | Round trips between those busy threads |
| A decision group has a leader | 1.33 and 1.56 | 1.06 and 1.27 | In the later group, the head start of a preferred leader that did not stand |
| Its roll call is over, and the catalog's | 1.57 | 1.29 | The later group |
| A shard has its fences | 1.60, 1.63 | 1.32, 1.34 | One entry |
| It has replayed the feeds, on a cold cache | 1.61, 1.68 | 1.32, 1.36 | About 500 commits each |
| A new id commits, through every coordinator | 1.67 | 1.32 | |
| **An id from before the cut has its outcome,** through the first and the last | **2.31, 2.57** | **1.51, 1.89** | [The 1.5 s of listening](bugs/slow-start-skips-the-listening.md), and then up to 0.4 s for a gateway's resend |

The limit is that listening, which is a rule about old disks: 1.5 s. The device needs 0.7 s for the logs. Every buyer who waited through the cut has an old id, so the last row is the one that counts.

## Decision

A node serves its sockets while other threads read its logs (`Links::listen_until`). It dials, shakes hands and greets. It drops messages, and keeps what the hellos say for its first turn.
A forgotten node has nothing to say but its hello, which is made from its layout file. So from cluster version 19, in which it too calls before it reads, that time counts as listening. A pause counts for 50 ms at most, as before.

**A trap.** A spare that has joined a forgotten store is in the old layout, so its hello is not refused. It names its layout only in a roll call, once it has read its log, and those 1.5 s covered that too.
So the early time counts only for a leader that every spare has answered. With a dead machine that had spares, old ids wait as long as before. The 250 ms before any service still count only from the first turn.

**Cost.** A forgotten node that starts late must start within 1.5 s of the coordinators' processes, or while they read. Before, it had to have read its own log within 1.5 s of their having read theirs.
That is stricter where its log is shorter than theirs, and more lenient where it is longer. [The guide](../docs/recovery.md) has always said to start the coordinators last.

| seconds to the last outcome of an old id, in turns | without | with |
|---|---|---|
| As above | 2.12, 2.40, 2.57 | 1.72, 1.69, 1.89 |
| At 0.15 of the peak, when the nodes got two to four cores | 3.25, 2.83, 2.79 | 2.11, 2.93, 2.33 |
| 162 nodes and four groups, on five or six cores | 3.81, 3.78 | 3.22, 3.79 |
| 162 nodes and two groups, on three or four, which could not carry the load | 5.1, 6.3, 10.3 | 5.5, 9.9, 5.9 |

So it gains 0.4 to 0.7 s where there is CPU, and by calculation up to 1.5 s where the logs take that long. Where there is none it gains nothing. Every audit passed. Nothing was run at the peak, or with the recorder.

A start also syncs the directories above its data side by side. With syncs of 180 ms, nine in a row had taken 1.6 s before the first log was read. That change was not timed by itself.

## Left

| option | verdict |
|---|---|
| Checkpoint once 6 MB of a log is padding ([patch](listening-while-the-logs-are-read-padding.patch)) | At a tenth of the peak the coordinators read 1.0 GB in place of 1.5, and applied 50 MB in place of 300. But they took ten times as many checkpoints, and store nodes' logs hardly shrank, since their tables fill first. By calculation it changes nothing at the peak. The two runs had such different neighbours that their times say little. Not kept. |
| Skip the files that wait to be reused, which are 60% of the bytes | One page would have to vouch for a file, and a damaged log could pass for a short one. Not built. |
| Reuse one buffer for the reading | By a profile, the reading threads took under a tenth of the CPU time until service. Not built. |
| Let a suspect put off the renewals of `hearsay` until it has rejoined | Each of eleven answers that a peer gives makes all messages on their way stale. **We infer that this is what starved cores make slow:** coordinators took their generations 2 to 6 s after their start, against 0.2 s here. A suspect holds no votes, so one renewal at its end might do. That is a rule about old disks, and needs its model first. Not built. |
| End the head start of a preferred leader that cannot stand | 0.25 s for new ids, and nothing for old ones. Not built. |
| Apply the logs on the threads that have read them | Up to 0.3 s, under the listening. Not built. |

**A wrong guess.** We expected the takeovers, cold caches and the client's reconnecting to matter. Together they took under 0.1 s. The tables were small, though, and a kill on loopback resets connections at once.

**Tests.** `reshaping::it_waits_only_for_what_is_left_of_the_listening_once_the_logs_are_read`, the one after it, and three in the server's `network::tests::links`. The planted bug is `early-listening-excuses-a-spare`.
