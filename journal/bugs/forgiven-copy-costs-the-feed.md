# One lost disk costs the feed what a full one did not copy

**What you would see.** The change feed answers 410, and the archive has a gap, after one coordinator's disk is lost. Another had been over 90% full, or had got nothing for ten seconds, as it copied its group's table. The stores keep every commit.

**What to do.** Keep a quarter of each coordinator's disk free. Afterwards take a new base, and build mirrors again.

**Open.** Sales come first, so [a copier's debt is forgiven](copied-table-costs-the-feed.md#what-remains), and the logs are cut. What it had acknowledged is then on one disk until it has fetched that, and `status` does not show a copy that is skipped for room.

**Expected to fail:** `custody::sales_that_a_copier_acknowledged_outlast_one_disk_though_its_own_was_92_percent_full`. It has the full disk, and holds the copier's fetches back until the other disk is lost. The same story passes at 85%.
