# The first seconds of an overload have long waits

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** When clients that ignore their windows overload a shard, its transactions wait for up to 1.25 s during the first 3 s. After that they wait under 400 ms.

**Cause.** Admission cannot tell an overload from a burst, or from the queue that an election leaves, until a transaction has run out of time in its lane.

**Tried.** A lane used to be cut short once its wait had grown by 100 ms, which passes the test. But that also shed clients who kept to their windows, and
[kept a real cluster slow for 15 s](a-window-for-each-client.md) after an outage. By calculation, a margin of over about 150 ms would fail the test again.
[Streams are now held to their windows](retries-outlast-the-surge.md), but only after a second, for the same reason.

**Expected to fail:** `the_queue_is_short_from_the_second_second_of_an_overload`, in `crates/coordinator/src/driver/admission/tests.rs`.
