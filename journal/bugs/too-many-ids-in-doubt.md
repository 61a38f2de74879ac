# A large backlog of ids misses the five seconds

**What you would see.** Outcomes take over 5 s if more ids are in doubt than a decision leader can log in that time: in the simulator, about half a minute of the peak on twelve coordinators.

**What to do.** Keep asking. Make the cluster with more decision groups.

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** On simulated machines that are 128 times too slow, one decision group is asked to resolve 18,750 ids, which stand for half a minute of the peak. About half are left after five seconds. A third as many are resolved in time.

**Cause.** Each cancellation is a request and a record of its own, and [the leader's thread is full](commits-delay-outcomes.md).

**Traced.** All 18,750 take 10.1 s, which is 4.2 µs of a real thread for each, by the meter of work. Of that, 0.8 each go to taking the request on, proposing its record and applying it, and 0.4 to the answer.
The rest is the table, the entry's bytes, and the leader's own gateway. So a group cancels about 240,000 ids a second. The default four groups of twelve took 4.7 s, in one run with four times as many calls under way:
only twice as quick, since every coordinator applies every group's records. No real cluster was timed.

**Why it stays.** Each id needs its own lookup, row and answer, or a late copy of its commit could still win. So some backlog is always too large. Many ids in one request and one record would at best halve the cost,
and every reader of the log, archives included, would have to learn that record. It was not built.

**What passing would take.** The test leaves 2.1 µs for each id. The table, the entry's bytes and the leader's own gateway take 1.4, which leaves 0.7 for the four steps that now take 2.8. No rule about queues helps, since nearly all that the leader does is already useful.
On real processes, three coordinators that shared a busy core cancelled 38,900 ids a second with 30% of it, which is 7.7 µs for all three replicas. So the meter is not far out, and to lower its charges would only hide the bug.

| option, argued only | verdict |
|---|---|
| One record that cancels every id up to a date | It costs nothing for each id, but cancels baskets that nobody has resolved. |
| A gateway's ids go into the log as one record, unexamined. Every replica applies them, and the gateway answers from its own | About 1.5 µs on each replica, so it would pass. But the first outcome in the log would have to win over a later commit, where today a leader proposes once for each id. Feeds, tallies and archives all rest on that. |

**Expected to fail:** `open::slowness::a_large_backlog_of_ids_is_resolved_in_time`.
