# A large backlog of ids missed the five seconds

**Fixed** for half a minute of the peak in one decision group. The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it showed.** On simulated machines that are 128 times too slow, one decision group is asked to resolve 18,750 ids, which stand for half a minute of the peak. About half were left after five seconds, and 1,532 once ids were [cancelled in bulk](../cancelling-in-bulk.md).

**Cause.** At first each cancellation was a request and a whole record of its own. All 18,750 took 10.1 s, which is 4.2 µs of a real thread for each, by the meter of work. Of that, 0.8 each went to taking the request on, proposing its record and applying it, and 0.4 to the answer.
In bulk, a gateway still sent whatever one turn had brought, however far behind the leader was. A request had nine ids, and 8% went alone.

**Fix.** A gateway [gathers resolves while its last request is unanswered](../cancelling-in-bulk.md#waiting-for-company). The scene now takes 4.7 s.

**What stays.** Each id needs its own lookup, row and answer, or a late copy of its commit could still win. So some backlog is always too large: by that scene, about 32 seconds of the peak in one group. [The guarantees](../../docs/guarantees.md) say so.
The meter is about 15% low for this work, and no real cluster was timed with such a backlog.

| option, argued only | verdict |
|---|---|
| One record that cancels every id up to a date | It costs nothing for each id, but cancels baskets that nobody has resolved. |

**Test.** `cancelling::a_large_backlog_of_ids_is_resolved_in_time` was an expected failure, and is otherwise unchanged.
