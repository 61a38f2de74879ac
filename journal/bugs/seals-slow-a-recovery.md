# Seals take a recovery on slow disks past five seconds

**Open. Found by** an independent check of [sealed frames](../sealed-frames.md), whose cost it is. Nothing is lost.

**Seen.** Seconds until the next sale, with groups of five, in two runs. On quick disks both take 0.3 s at most.

| fault | each sync | 76122f10 | with seals |
|---|--:|--:|--:|
| Every machine returns from a power cut | 180 ms | 2.9, 3.2 | 5.3, 7.5 |
| The decision leader falls silent before `upgrade finish` | 500 ms | 3.7, 3.3 | 6.4, 4.9 |

**Cause.** A recovery waits for several promises in a row, and each takes two syncs. Frames are written twice instead only from 300 ms, and at cluster version 16.

**Not tried.** Writing twice on quicker disks while a replica is unsound or has no leader. That would not help before `upgrade finish`.

**Expected to fail:** [the script](../../testing/defects/seals-slow-a-recovery.py).
