# With a dead machine, slow disks miss the five seconds sooner

**What you would see.** With syncs of about 120 ms or more, sales take over 5 s to resume after a power cut that kills a machine. With syncs of 80 ms, `ordinary-failures.py` missed the 5 s in three runs of three on `9424c5dd` and 32 cores: 5.3 and 5.8 s on a quiet host, and over 8 s on a busy one.

**What to do.** Use quicker disks.

**Open.** Nothing is lost. **Found** by an independent check of [the fix for dead machines](twelve-wait-for-a-dead-machine.md), before which this cluster waited for a vouch.

**How it shows.** Six coordinators lose power, and one stays dead with a shard's replica. With syncs of 120, 150 and 180 ms, sales resumed after 4.7 to 5.5 s, 5.0 to 5.3 s and 5.7 to 6.0 s. With all back it took 3.2 to 4.0 s. Other clusters shared the cores.

**Cause,** by reading. A founder begins only after the roll call. Its fence, invitation and takeover then add their sealed writes in a row. That is not mended. Two other causes [are](../a-smaller-failure-is-never-worse.md#a-dead-machines-spares): a wait for that machine's spares, and a sync for each replica at the start.

**Expected to fail:** [`dead-machine-slows-a-recovery.py`](../../testing/defects/dead-machine-slows-a-recovery.py).
