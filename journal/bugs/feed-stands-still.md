# The feed stops while one decision group is down

**What you would see.** The change feed stops while any decision group is down, though the others go on selling.

**What to do.** Bring that group back. Nothing is skipped.

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** One decision group loses its majority and is closed. The others go on selling, and the feed has none of those sales until it is back.

**Cause.** The feed is in commit order, so it passes a timestamp only once every group has given all its commits below that.

**Why it cannot go on under load.** Assume that a page has every commit up to its `through`, that a commit counts once a majority of its group has it, and that this majority is away. Take a sale that has all its votes and its timestamp when they go. In one history they had logged and acknowledged it, and no other node had heard. In the other they had not, and abort it later. Every node that is up holds the same in both. So a page that passes that timestamp is wrong in one of them, whether it has the sale or not, and every later sale of another group lies beyond it.

The argument needs one sale in doubt, which a busy group always has.

**What it leaves.** The feed could pass a closed group that has nothing in doubt, as in the test, if every shard confirmed that and a member that is up had all that they have. That was not tried: it helps only a group that was idle. A feed for each group would escape the first assumption, and is another interface.

**Expected to fail:** `open::archives::the_feed_has_the_sales_of_one_decision_group_while_another_is_down`.

**An independent review**, by argument alone, found that the argument stands for one feed in commit order. Tallies do not settle the sale in doubt: one that was logged and never told still commits at its timestamp.
