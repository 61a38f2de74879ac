# A word for a torn write could give up an acknowledged one

**Found by** a review of the documents against the promises.

**Seen.** The power failed under load, and a machine stayed away. Some log ended in a broken frame, so `vouch --rebooted` asked for `--even-if-torn`. If that frame had been synced and was then damaged, its sales were now called aborted.

**Cause.** An acknowledged frame could be the last write of its log. [Damage to it](damaged-last-frame-passes-for-torn.md) then left the same bytes as a write that the power cut tore. Torn writes are common, so the flag became a routine.

**Fix.** Nothing is promised until its frame is [sealed](../sealed-frames.md), so a broken last write holds no promise. From cluster version 16 a tear needs no flag. The flag remains for damage that no tear explains, and for earlier builds' logs.

**Cost.** A second sync in each commit and each vote.

**Tests.** `open::old_disks::a_word_for_a_torn_write_gives_up_no_acknowledged_frame`, `sealing::a_torn_write_needs_no_word_of_its_own_once_the_upgrade_is_finished`, and those in `crates/storage/src/log/ending.rs`.
