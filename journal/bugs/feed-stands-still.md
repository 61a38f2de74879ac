# The feed stops while one decision group is down

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** One decision group loses its majority and is closed. The others go on selling, and the feed has none of those sales until it is back.

**Cause.** The feed is in commit order, so it passes a timestamp only once every group has given all its commits below that.

**Towards a fix.** Not tried. A closing bounds the group's timestamps, but its last commits may be known only to its absent members.

**Expected to fail:** `open::archives::the_feed_has_the_sales_of_one_decision_group_while_another_is_down`.
