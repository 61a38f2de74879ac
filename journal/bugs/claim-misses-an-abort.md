# A claim passes over the seats of a rival that was just aborted

**What you would see.** A rival is told `aborted`. A claim that is sent at once gets worse seats than those which the rival had asked for.

**What to do.** Nothing is sold twice, and a later claim gets those seats.

**Open.** Until the shard hears of the abort, that is a sale like any other. [To wait for those](claim-misses-a-refund.md) would sell one run for each commit's time.

**Expected to fail:** `claims::a_claim_gets_the_seats_of_an_abort_that_the_shard_has_not_heard_of`.
