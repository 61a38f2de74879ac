# After a surge, the Rust client loses buyers whom it could just have served

**Open.** It costs sales and time, and gives no wrong answer. Release 0.4 did better in the first two cases, and [worse after outages and long surges](../serving-a-backlog.md).

- New calls overtake a surge's crowd. If the spare capacity cannot serve that within four fifths of its timeouts, some of it gives up, though serving it first for a few seconds would have saved it.
- While that crowd lasts, newcomers wait 100 ms, or 250 where they use over a third of the capacity.
- After a stoppage, a later call of `transact` waits as a newcomer, since each has the whole timeout. In the model, with 1.5 times the load's capacity, 626 buyers give up for that reason. This case has no test.

**What to do.** Leave capacity to spare. Give a buyer's later calls only the time that is left.

**Cause.** The client's forecast of a crowd's end was deleted, since it [fed on itself](hopeless-crowd-makes-itself-so.md), and its short queue cost a third of the capacity, by calculation. The rescue of a crowd rested on it.

**Ideas.** Treat a surge's end like a stoppage's. Let a call say when its caller began, apart from its timeout: to shorten the timeouts in `transact` would make slow bodies end as unknown.

**Expected to fail,** in `crates/client/src/driver/tests.rs`: `a_crowd_that_spare_capacity_would_serve_too_late_goes_first_but_only_just_after_its_surge`, in which about 16,000 run out of time,
and `five_seconds_after_a_surge_its_crowd_takes_the_spare_capacity_and_makes_only_a_short_queue`.
