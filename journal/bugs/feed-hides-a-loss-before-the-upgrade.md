# The feed hid a loss from before the upgrade

**Found by** reading the fix of the feed's lost log.

**Seen.** A decision group went on from a loss before `upgrade finish`. An earlier cursor got 200, and skipped the lost commits. An archiver that was behind read across the loss too.

**Cause.** [The fix](feed-hides-a-lost-log.md) needs a record that 372662da cannot decode. A loss's note has no timestamp, so its place in the log cannot be found later.

**Fix.** Until then, a replica that hears of a loss fetches a timestamp, which is above every lost commit. It lends the feed and archivers nothing from before that. It does so for a loss that stands, or is under two days old, and again after each start. At `upgrade finish` the leader logs its timestamp.

**Tried first.** A break at `upgrade finish` for every old loss. It [expired good cursors](upgrade-takes-an-old-loss-for-new.md).

**Cost.** While there is such a loss and the upgrade is unfinished, a cursor gets 410 if every member has restarted since, and an archiver as far behind takes a new base. A coordinator that still runs 372662da answers as that build does. The archiver takes a base for a shard's loss only after `upgrade finish`, though `verify` and `restore` refuse the instants after it.

**Tests.** `archived_losses::a_cursor_from_before_a_lost_log_expires_though_the_upgrade_is_unfinished`, and the two after it.

**Since [17 became the oldest version that runs](../the-oldest-version-that-runs.md),** the stopgap is gone, and the first leader logs a break for every such loss that [is not cleared and two days old](raise-takes-an-old-loss-for-new.md).
