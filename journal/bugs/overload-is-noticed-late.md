# The first seconds of an overload had long waits

**How it showed.** When clients that ignore their windows, or have none, overloaded a shard, its transactions waited for up to 1.25 s during the first 3 s.

**Cause.** Admission could not tell an overload from a burst, or from the queue that an election leaves, until a transaction had run out of time in its lane. And those already in the lane were then still served late.

**Fix.** Admission foresees that (`crates/coordinator/src/decision/leader/admission/trend.rs`). If a lane has moved steadily and grown for half a second, and holds over a second's work at the better of its two latest rates,
it is cut short at once: the oldest are turned away. If the rate held, the old rule would have begun to shed a second later. A burst, or the queue after a stall, is shrinking, and is left alone.

**Tests.** `the_queue_is_short_from_the_second_second_of_an_overload`, which is the test as it was before it was eased. Its neighbours check that a burst, a stall and a lane that grows but will be cleared in time lose nobody.

**Cost.** If an overload ends just after the cut, up to a second's worth of transactions were turned away that could have been served.

**Attempts that failed.** A lane used to be cut short once its wait had grown by 100 ms. That also shed clients who kept to their windows, and
[kept a real cluster slow for 15 s](../a-window-for-each-client.md) after an outage. Their lanes hold about a quarter of a second's work, well below the new mark.

**Checked.** An independent check read the fix, and found no wrong answer and no lasting starvation.
