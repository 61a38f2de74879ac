# A last frame that is erased without a trace, and then vouched for

Open, and no fix is possible. A disk acknowledges a commit, the power fails within 100 ms, and the disk then loses that last write entirely, header and all. (In a log file that is being reused, garbage over the header does the same, since old frames leave any bytes there.) The only other replica that has the commit stays away,
and an operator runs `vouch --rebooted --yes`. The commit is lost, although no flag warned of it.

The disk holds the same bytes as one whose write never began, and for that one the command must work. Any record that the write had ended would be another write, which can be lost in the same way.

Without the vouch the group waits, and loses nothing. A frame that is [broken but leaves a trace](damaged-last-frame-passes-for-torn.md) needs `--even-if-torn`.

Expected to fail: `disks::a_sale_survives_a_vouch_for_a_disk_that_has_lost_its_last_write_without_a_trace`.

**Checked.** There is no fix to break, and no independent check of the argument above is on record.
