# With a dead machine, slow disks miss the five seconds sooner

**What you would see.** With syncs of about 120 ms or more, sales take over 5 s to resume after a power cut that kills a machine. With syncs of 80 ms, `ordinary-failures.py` missed the 5 s in three runs of three on `9424c5dd` and 32 cores: 5.3 and 5.8 s on a quiet host, and over 8 s on a busy one.

**What to do.** Use quicker disks.

**Open.** Nothing is lost. **Found** by an independent check of [the fix for dead machines](twelve-wait-for-a-dead-machine.md), before which this cluster waited for a vouch.

**How it shows.** Six coordinators lose power, and one stays dead with a shard's replica. With syncs of 120, 150 and 180 ms, sales resumed after 4.7 to 5.5 s, 5.0 to 5.3 s and 5.7 to 6.0 s. With all back it took 3.2 to 4.0 s. Other clusters shared the cores.

**Cause.** A sale waits for at least 25 syncs in a row, and for half a second in which the dead coordinator could still answer. This is one run of the script with syncs of 180 ms, in seconds from when the logs had been read.

| step | ends at | syncs that it needs | why it waits for the step before |
|---|--:|--:|---|
| The last frame is sealed, and the dead member is waited for | 0.67 | 1, and 0.5 s | |
| Each member seals its generation, and then the others' | 1.62 | 4 | None may know of a generation that its own disk could lack. |
| The election, and the leader's first entry | 2.52 | 4 | |
| The roll call logs the shards' fences | 3.24 | 2 | Only a leader that has applied the log can hold it against the shards. |
| The founder's era is fenced | 3.96 | 2 | A group whose disks may be old must not speak for a shard. |
| Founder and guest seal their generations, and then each other's | 4.70 | 4 | The log is held against the feeds only once nothing can leave them. |
| The founder's entry, and its takeover's fence | 5.49 | 4 | |
| The commit, and its tally | about 6.3 | 4 | |

Those alone come to 5.0 s. The rest is about seven syncs that were already under way when a promise came. The script saw its sale at 7.0 s, probably because its try ran out at 6.

| tried with [a switch](../listening-while-the-logs-are-read.patch), three runs each | seconds |
|---|---|
| As it is | 7.0, 6.9, 7.0 |
| On a slow disk, wait 4 ms before each frame for what is about to arrive | 5.8, 7.0, 6.9. Not kept. |
| Write frames twice from syncs of 100 ms, and not from 300 | **3.7, 4.0, 3.5,** and 2.8 with all back. Not kept: [one sync that lies](seals-slow-a-recovery.md) would then lose both copies on more disks. |

The takeover's fence could perhaps go beside the founder's entry. That saves two syncs, which is too few, and was not built. The other steps are in the order that makes them safe, so they were left.

Two other causes [are](../a-smaller-failure-is-never-worse.md#a-dead-machines-spares): a wait for that machine's spares, and a sync for each replica at the start.

**Expected to fail:** [`dead-machine-slows-a-recovery.py`](../../testing/defects/dead-machine-slows-a-recovery.py).
