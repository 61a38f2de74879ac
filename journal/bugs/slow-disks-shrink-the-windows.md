# Slow disks shrank the clients' windows, and left the cores idle

**Found by** an independent check of release 0.4 at its limits. It cost time, and gave no wrong answer.

**How it showed.** With syncs of 40 ms and no fault, twelve coordinators sold about 10,000 of the 14,000 a second that were offered, and buyers gave up.

**Cause.** The windows held what had been served in 250 ms. A commit waits for about seven syncs, however few commits there are. So beyond 35 ms a sync the windows shrank to their least, which made no commit quicker.
They did the same after two seconds in which nothing was served.

**Fix.** They hold 1.75 times a commit's wait for the logs, if that is more, and periods without service do not count. [The design](../credit-for-what-is-outstanding.md#the-clients-windows) has the measurements.

**Tests.** `window::tests::nor_is_a_slow_disk_but_an_overload_there_still_has_a_bounded_queue` and `a_window_is_as_large_after_a_stoppage_as_before`, in `crates/protocol`. They test the rule, and not how a node measures that wait.

**Cost.** An overload on slow disks has a longer queue: about a second in all with syncs of 80 ms, so that leaders then turn away calls of clients that obey.
