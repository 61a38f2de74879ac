# Sealed frames

**The problem.** A start finds the end of the log by looking for it. So it could not tell that the newest frame was [erased](bugs/erased-last-frame.md), nor whether it was [torn or damaged](bugs/torn-vouch-loses-commits.md). With the other holder away, a vouch then lost acknowledged commits.

## The design

A frame is *sealed* once the next is synced. Acknowledgments, votes, requests for votes, answers to a rejoiner, generations and a leader's own count all wait for that. The next frame is the next batch, or else has only the durable state. A start seals the frame that it finds.
So a frame that is lost alone either held no promise, or leaves a gap, and the replica then knows that it has lost data.

- **Freeing files does not wait.** If the frame is then lost, a start misses the files. And a full disk must not need a page to free one.
- **Earlier builds.** A seal is an ordinary frame, so the rule holds from a node's first start, and a rollback reads it.
- **`--even-if-torn` stays** for any broken end. A frame and its seal are neighbours, so one accident can take both.
- **Very slow disks.** Once a sync takes 300 ms, a frame of up to 256 KiB is written twice, on pages of its own each time, before one sync, and either copy will do. That needs version 16, and room.

`testing/models/sealing.py` has crashes, tears, rollbacks and harm at every step, over six frames. The design holds, and each of three weakened ones fails.

## The limit

A disk that drops both writes without a trace has the bytes of one that never got them. [That is open](bugs/two-lost-writes.md). Any rule of *k* writes falls to *k* erased. The model's `two-frames-vanish` shows it.
In a file that is being reused, garbage over both headers leaves no trace. Nor does cutting a shard's or the catalog's file at a page. Where syncs take 300 ms or more, a sync that lies is not covered, since it drops both copies.

## Options

| option | verdict |
|---|---|
| Only a second sync | Built first. With syncs of 1.8 s no commit came within five seconds, which two existing tests demand. It halves the slowest disk on which a failover is in time. |
| Always two copies and one sync | Argued. It adds no wait, but doubles the log, does nothing before the upgrade is finished, and falls to one false sync. |
| A seal that the next frame overwrites | Argued. Under load a power cut tears that frame, and so takes the seal just when it is needed. |
| No flag for an end that a tear explains | Built, and [undone](bugs/damage-over-a-seal-passes-for-torn.md): it lost a sale in silence. |

## What else had to change

- A leader proposed only once its last entry counted. So the next batch could never be the seal, and `floods::the_slowest_shards_serve_a_quarter_of_a_backlog` had 22 and 26 sales aborted as busy, in two seeds of six. It now proposes once that entry is synced: none in eight seeds.
- `room::scrubbing_gets_through_a_table_although_the_node_keeps_restarting` failed, with a pass of about 370 s. The first guess, that the log's extra files slowed it, was wrong. Each restart lost nearly half of what had been read, so progress is now logged after 8 chunks instead of 16.

## Cost

One more sync in each commit and each vote. A log that is not busy takes twice the pages and syncs.
