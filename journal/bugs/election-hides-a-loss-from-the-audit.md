# An election hides a loss from the audit

**This is open.**

**Found by** an independent check of the fixes to backups.

**How it shows.** A shard goes on from a loss, and changes its leader before its next commit. `verify` lists the instants from there to the next base, and `restore` lays their commits over the lost ones. Two buyers can then have paid for one seat, and `status` reports no loss. `restore` only warns that the commits may follow a loss.

**Cause.** The audit wants a commit in the term whose fence lacked some. The vouched leader logs that it passes over them, so its successor lacks nothing. The decision logs look the same if the right disks were put back.

**Tried.** Counting a successor's commit if the lacking leader's term began a new era. That rested on a wrong guess: a vouch raises the era of the marks, and not that of the terms. The test failed as before, and the change was dropped.

**Rejected.** Ending the base at every halt. Disks that are put back leave no note of a loss, so the archiver would take no base, and up to six hours of good instants would be refused.

**Left to try.** Have a vouched leader wait until a decision group has logged its loss, before it passes over anything. For existing archives, match the fence with a `Gap` among a later base's losses.

**Expected to fail:** `archived_losses::an_election_does_not_hide_that_a_shard_went_on_empty`, the test after it, and [the script](../../testing/defects/election-hides-a-loss-from-the-audit.py).
