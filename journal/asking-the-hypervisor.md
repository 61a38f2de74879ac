# Asking the hypervisor

**The problem.** A machine that is resumed from a snapshot of its memory has forgotten its votes. Six scripted tests showed a seat sold twice, a commit denied or a group without a leader.
[The bug's page](bugs/unseen-snapshot.md) was then taken to prove that no protocol can prevent them. That holds only for some, in groups of odd size, where the survivors hold exactly what they would after a harmless pause.

## The options

| option | finding | verdict |
|---|---|---|
| A round of confirmation after each vote | Built earlier. The median checkout went from 24-41 ms to 46-85 ms, and shards stopped under harmless cuts. It does nothing for coordinators. | Undone |
| Any follower echoes each vote | The model sells a seat twice: each follower echoes one sale. | Unsafe |
| The echo runs beside the decision's replication | The model sells a seat twice through a new decision leader, which has only its log. | Unsafe |
| One follower, named at the takeover, echoes every vote | It holds in 58,128 states. But it adds half a round trip, stalls the shard whenever that follower pauses, and does nothing for coordinators. | Not built |
| The kernel's log line about a new VM Generation ID | In 40 resumptions under QEMU it came up to 2,432 messages late. No uevent came on 6.1 or 6.12. | Too late |
| The wall clock | It showed none of those 40. | Stays as a hint |
| **Reading the id from the hypervisor's own page** | It had changed before the first message in 40 of 40. It takes two loads from memory in a turn, and no message. | **Built** |

The rule is in `crates/node/src/hypervisor.rs`. `testing/models/resumed.py` holds it in 14,190 states, and breaks six near misses. Each of those is also a planted bug, and each was seen caught.

## Choices within it

**The check is the last line of `Node::turn`.** The first plan had the id as a field of `Clock`, and the comparison in the server's loop. But a `Clock` is read when a turn begins, which is the bug `check-before-the-inputs`.
And the simulator would have run a copy of the server's comparison, so a planted bug would have tested only the copy. Now no driver can get a turn's output without the check.

**The simulator cannot snapshot the middle of a turn.** Such a snapshot differs only in that the turn began under the old id, so the simulated id changes late, after the clock is read.
A machine that is told gets no receipts and no isolation, which the silent resumptions need to pass. In the first 3,240 random runs, 145 had such a resumption, and none failed.

**Capabilities, not root.** QEMU's page needs `/dev/mem` and a firmware file that only root may read. To start as root and change user would have needed a new option, and other owners for systemd's directories.
A privileged helper that copies the id would be as late as the kernel's log. So the unit grants two ambient capabilities, which the node drops before it has a second thread.
That has one consequence which we nearly missed: a node restarts itself by `exec`, and the new image would have run on with no source. Such a node now exits, and systemd starts it.

**The API is not shut down in order.** It would answer the waiting requests with "unknown" and an id that it had drawn. After a resumption its dice repeat, so that id may be a committed sale's from the lost future.

**A witness of the released build is not believed** by a node that has a source. To accept one would have saved one reboot at the upgrade, but a snapshot from before the upgrade would then pass for current.
With a file as the source, twelve nodes that `f7c2f21` had left served again after 0.2 s. With one replica away, its shard waited until `vouch --rebooted --yes`. With no source it did not wait.

## What remains

A silent hypervisor, such as `loadvm` within one QEMU process: the six tests stayed as expected failures, each beside a twin that passes. Three have been [fixed since](bugs/unseen-snapshot.md#what-is-fixed). A resumed majority is now a [majority on old disks](bugs/unnoticed-old-majority.md).
`/dev/vmclock0` has been tested only against a file with its layout, because Debian 12's kernel and QEMU lack it. [The drill under QEMU](runs/resumed-under-qemu.md) covers the other source.
