# A power cut during a move stops all sales

**This is open.** Nothing is lost. **Found** by an independent check of a record of calls.

**How it showed.** Every host lost power 0.15 s after `host remove` had begun three moves. All 35 nodes came back with their disks, and nothing was read or committed in the 45 s that the check waited.
`status` said that each newcomer "has lost data", though each had just inherited all of its predecessor's files. The catalog and the other shards waited for the one decision group that was moving.
It showed twice more, once when only three of the hosts lost power: those of the former holder and of one other member were among them. Both times `vouch --rebooted --yes` ended it, and the record showed no loss.

**Promise.** BRIEF-5, FAULT-8 (groups resume by themselves once all replicas are back) and GROW-1 (no change stops sales). [The page on growing](../../docs/growing.md#healing) warns that a vouch may be needed.

**Cause.** A move shuts the former holder out before the newcomer has anything. After a reboot no witness speaks for its files, so `Will::draw_up` says that they are not current, and `Inheritance::install` opens them as an old disk.
Without the move, the same files would have counted as rebooted. Planned work thus leaves the group as in [`one-lost-and-the-rest-rebooted`](one-lost-and-the-rest-rebooted.md), with no disk lost, and a fix for that may cure both.

**Towards a fix.** None was built.

| option | verdict |
|---|---|
| Count files without a witness as rebooted | [The model](../../testing/models/old-disks.txt) has this as "any bequest is believed", and it elects a second leader. `moves::files_for_which_no_witness_speaks_are_not_believed` has the scene, which no replica can tell from a power cut of the same two hosts. |
| The same, but only once every peer has answered as rebooted and knows no generation of the newcomer | The group's roll call would then check the logs. It covers only a cut of the whole group, and the model must first learn generations. |
| Copy before the former holder is shut out | It would end the wait, and is [another design of moves](../bequests.md#options). |

**Expected to fail:** [`power-cut-in-a-move-stops-sales.py`](../../testing/defects/power-cut-in-a-move-stops-sales.py).
