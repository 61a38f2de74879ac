# A new feed can expire at once

**What you would see.** On a busy cluster with groups of twelve, the change feed answers 410 to a cursor from just before its first read. c05bddb9 served such a cursor for as long as any member had that log.

**What to do.** Read the feed from `now` before you take the snapshot that you will go on from. Each read keeps the feed for a day.

**Open.** While nobody reads the feed, commits name [parcels](../fewer-bytes-in-the-decision-logs.md), of which each member has only a piece. The leader keeps its last 32 MiB whole, in memory, so an older cursor or a change of leader loses them.
The fix is that page's step D, in which a lender rebuilds parcels. That would also give clusters with a feed or an archiver the smaller logs.

**Expected to fail:** `open::archives::a_first_read_of_the_feed_goes_on_from_a_cursor_of_just_before_an_election`. It restarts the leader. When that was left dead instead, the read had no answer for the 60 s that it was given, and got its 410 once that member was back.
