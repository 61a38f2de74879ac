# The feed hid a lost log

**Found by** an independent check of backups and the feed.

**Seen.** After a decision group was emptied and vouched for, an earlier cursor got 200 and 47 of 100 sales.

**Cause.** The new log began at mark 0, and passed for the whole history. A log that went back to an old disk did the same from its end on.

**Fix.** The leader logs a *break* for each loss, and then a fresh timestamp. Earlier cursors get 410. A replica that knows of a loss lends no changes until it has both records. [The design](../one-history-for-each-base.md) has the options.

**Cost.** It needs cluster version 15, and [a stopgap](feed-hides-a-loss-before-the-upgrade.md) until then. A decision group with a loss that [still stands](upgrade-takes-an-old-loss-for-new.md) logs its break when the upgrade is finished, which expires the cursors once.

**Test.** `archived_histories::a_cursor_from_before_a_lost_log_expires_and_a_later_one_does_not`. The script is `testing/defects/feed-hides-a-lost-log.py`.
