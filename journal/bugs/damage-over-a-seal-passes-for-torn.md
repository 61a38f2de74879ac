# Damage over a frame and its seal passed for a tear

**Found by** an independent check of [sealed frames](../sealed-frames.md), which brought it.

**Seen.** One stretch of 8 KiB was spoilt: the second page of a sale's frame, and its seal. With the other holder away, `vouch --rebooted --yes` asked for no flag, and the seat was sold again.

**Cause.** A broken frame with an intact header and no sign of a successor was taken for a harmless tear. But the seal is the next page, so the damage took the evidence with it. The model had assumed that harm to two frames never looks like a tear.

**Fix.** Any broken end needs `--even-if-torn` again, since those can be the very bytes of a tear. The model now allows for that.

**Cost.** The flag is again common after a power cut under load.

**Test.** `sealing::damage_to_a_frame_and_its_seal_needs_a_word_of_its_own`. The script is `testing/defects/damage-over-a-seal-passes-for-torn.py`.
