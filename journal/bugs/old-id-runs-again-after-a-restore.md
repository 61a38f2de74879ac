# An id from a fast clock commits again in a restored cluster

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A buyer's clock is ahead, and her purchase commits after the archive's end. She sends it again to the restored cluster, and it runs, where any other old id gets 410. For three hours `resolve` also says "expired" of new ids that have no outcome.

**Cause.** Only its date says whether an id is from before the restore, and that may be three hours ahead.

**Towards a fix.** Not tried: put the cluster's mark in the ids that the clients make. [The design](../ids-after-a-restore.md) has the other options.

**Expected to fail:** `open::archives::an_id_that_committed_after_the_archives_end_does_not_run_again`.
