# A word for a torn write can give up an acknowledged one

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** The power fails under load, and a machine stays away. Some log ends in a broken frame, so `vouch --rebooted` asks for `--even-if-torn`. If that frame had been synced and was then damaged, its sales are now called aborted.

**Cause.** An acknowledged frame can be the last write of its log. [Damage to it](damaged-last-frame-passes-for-torn.md) then leaves the same bytes as a write that the power cut tore. Torn writes are common, so operators come to use the flag as a routine.

**Towards a fix.** Not tried: acknowledge a frame only once a later write has been synced. A broken last frame would then never matter. It would put a second sync into each commit.

**Expected to fail:** `open::old_disks::a_word_for_a_torn_write_gives_up_no_acknowledged_frame`.
