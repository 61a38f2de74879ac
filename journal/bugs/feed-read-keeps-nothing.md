# A read of the feed kept nothing

**Found by** an independent check of backups and the feed.

**Seen.** `after=now` got 200 while a decision leader was frozen, and the cursor got 410 seconds later.

**Cause.** The coordinator ignored the leaders' answers. A leader also answered before it had logged a hold, and dropped the seventeenth.

**Fix.** A leader answers once the hold has come back from the log. A page of the feed, and `archive release`, fail without every group's answer.

**Cost.** One read in each minute waits for a log write. A coordinator that cannot reach a leader no longer serves the feed from followers.

**Test.** `archived_histories::a_hold_is_not_answered_before_it_is_logged`. The script is `testing/defects/feed-read-keeps-nothing.py`.
