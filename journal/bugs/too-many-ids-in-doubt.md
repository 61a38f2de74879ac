# A large backlog of ids misses the five seconds

**What you would see.** Outcomes take over 5 s if more ids are in doubt than a decision leader can log in that time: in the simulator, about 27 seconds of the peak for each decision group.

**What to do.** Keep asking. Make the cluster with more decision groups.

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** On simulated machines that are 128 times too slow, one decision group is asked to resolve 18,750 ids, which stand for half a minute of the peak. 1,532 are left after five seconds. Before ids were [cancelled in bulk](../cancelling-in-bulk.md), about half were.

**Cause.** Each cancellation was a request and a whole record of its own. It is now cheaper, but [the leader's thread is still full](commits-delay-outcomes.md).

**Traced, before that.** All 18,750 took 10.1 s, which is 4.2 µs of a real thread for each, by the meter of work. Of that, 0.8 each go to taking the request on, proposing its record and applying it, and 0.4 to the answer.
The rest is the table, the entry's bytes, and the leader's own gateway. So a group cancels about 240,000 ids a second. The default four groups of twelve took 4.7 s, in one run with four times as many calls under way:
only twice as quick, since every coordinator applies every group's records. No real cluster was timed.

**Why it stays.** Each id needs its own lookup, row and answer, or a late copy of its commit could still win. So some backlog is always too large.

**What passing would take.** The test leaves 2.08 µs for each id, and the leader takes 2.25. [Two further savings](../cancelling-in-bulk.md) would each be about enough by the meter, which is somewhat low for this work.

| option, argued only | verdict |
|---|---|
| One record that cancels every id up to a date | It costs nothing for each id, but cancels baskets that nobody has resolved. |

**Expected to fail:** `open::slowness::a_large_backlog_of_ids_is_resolved_in_time`.
