# A word for a torn write could give up an acknowledged one

**Found by** a review of the documents against the promises.

**Seen.** The power failed under load, and a machine stayed away. Some log ended in a broken frame, so `vouch --rebooted` asked for `--even-if-torn`. If that frame had been synced and was then damaged, its sales were now called aborted.

**Cause.** An acknowledged frame could be the last write of its log. [Damage to it](damaged-last-frame-passes-for-torn.md) then left the same bytes as a write that the power cut tore. Torn writes are common, so the flag became a routine.

**Fix.** Nothing is promised until its frame is [sealed](../sealed-frames.md), so a broken last write holds no promise. [Doing without the flag failed](damage-over-a-seal-passes-for-torn.md). It now risks only [damage to two writes](two-lost-writes.md).

**Cost.** A second sync in each commit and each vote.

**Test.** `open::old_disks::a_word_for_a_torn_write_gives_up_no_acknowledged_frame`.
