# One store can keep a decision group changing leader

**What you would see.** A store that has been taken over can have decision groups change leader once a second.

**What to do.** Stop its nodes.

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A shard answers only the followers of a decision group. In the simulator the group changed leader 18 times in about 20 s, and each change holds up every store's commits.

**Cause.** A leader gives way to a follower that reaches more shards, however often that has been in vain.

**Towards a fix.** Not tried: stop counting a shard that several leaders in a row have failed to reach. That a store can also fill shared room is the lack of quotas, which is a limit.

**Expected to fail:** `open::trust::a_store_that_answers_only_followers_does_not_keep_deposing_decision_leaders`.
