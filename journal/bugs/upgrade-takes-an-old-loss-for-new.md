# An upgrade took an old loss for new

**Found by** an independent check of the fixes to backups.

**Seen.** A decision group had once gone on from a loss, which was cleared. At `upgrade finish` every cursor expired, and the archive's base ended.

**Cause.** The fix of [feed-hides-a-lost-log](feed-hides-a-lost-log.md) logged a break, at a fresh timestamp, for every loss that had none.

**Fix.** A leader that knew a loss to be cleared before version 15 was active logs `Break::Waived` for it. Waiving every cleared loss would be wrong, since a new one can be cleared before there is a leader.

**Cost.** One more record in cluster version 15. A loss that still stands gets its break at `upgrade finish`, and so does a cleared one if the group changes its leader just then. A cursor from before a waived loss [is expired only if that loss is recent](feed-hides-a-loss-before-the-upgrade.md).

**Test.** `archived_losses::finishing_an_upgrade_expires_cursors_only_for_a_loss_that_stands`. The script is `testing/defects/upgrade-takes-an-old-loss-for-new.py`.

**Since [17 became the oldest version that runs](../the-oldest-version-that-runs.md),** [the waiver goes by the log and the loss's age](raise-takes-an-old-loss-for-new.md). The test above is now `raising_the_version_expires_no_cursor_again_for_a_loss_that_has_its_break`.
