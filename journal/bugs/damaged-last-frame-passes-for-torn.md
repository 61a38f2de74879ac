# Damage to the last frame passed for a torn write

**How it showed.** A sale was on two coordinators of three. After a power cut one stayed away, and the other had a bit flipped in its last frame. `vouch --rebooted --yes`, which was said to lose nothing, dropped the sale.

**Cause.** A start drops a broken last frame as a write that the cut interrupted. A frame that was damaged after its sync can have the same bytes.

**Fix.** A start notes a broken end, and the note lasts until the replica is sound. If a majority of the group have intact logs, `vouch --rebooted --yes` vouches for those, and the rest catch up.
Otherwise it says what is at risk and needs `--even-if-torn`, as does `vouch --name`. `status` prints the whole command.
A log that has been quiet for 100 ms gets one more frame, so that damage to older entries is in mid-log, and is known for damage.

**Tests.** `disks::a_word_for_a_rebooted_replica_does_not_cover_a_broken_last_write`, `a_last_frame_that_is_not_intact_is_a_broken_end`, and `a_broken_last_write_needs_its_own_flag_and_status_names_it`.

**Cost.** After a power cut under load, with a machine away, the command may need that flag. [Sealed frames](../sealed-frames.md) have since lowered its risk, and replaced the frame after 100 ms.

An independent check found that a first version missed a file that was cut short or overwritten with garbage, and let `vouch --name` skip the check. Both are fixed.

An independent check cut and overwrote the last pages of a log again. `vouch --rebooted` refused all three cases.
