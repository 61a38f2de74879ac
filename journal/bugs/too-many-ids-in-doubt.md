# A large backlog of ids misses the five seconds

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** On simulated machines that are 128 times too slow, one decision group is asked to resolve 18,750 ids, which stand for half a minute of the peak. About half are left after five seconds. A third as many are resolved in time.

**Cause.** Each cancellation is a request and a record of its own, and [the leader's thread is full](commits-delay-outcomes.md).

**Towards a fix.** Not built: many ids in one request and one record. Some backlog will always be too large.

**Expected to fail:** `open::slowness::a_large_backlog_of_ids_is_resolved_in_time`.
