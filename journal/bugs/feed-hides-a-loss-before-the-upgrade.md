# The feed hides a loss from before the upgrade

**This is open.**

**Found by** reading the fix of the feed's lost log.

**How it shows.** A decision group goes on from a loss before `upgrade finish`. An earlier cursor gets 200, and skips the lost commits. If the loss is cleared before the upgrade is finished, that cursor is never expired for it. Nor does the archiver hear of any group's losses until then.

**Cause.** [The fix](feed-hides-a-lost-log.md) needs a record and a question that 372662da cannot decode. A loss's note has no timestamp, so its place in the log cannot be found later.

**Tried.** A break at `upgrade finish` for every old loss. It [expired good cursors](upgrade-takes-an-old-loss-for-new.md), so it is kept only for losses that still stand.

**Expected to fail:** `archived_losses::a_cursor_from_before_a_lost_log_expires_though_the_upgrade_is_unfinished`.
