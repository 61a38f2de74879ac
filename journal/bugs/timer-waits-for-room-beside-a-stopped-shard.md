# A timer seemed to wait for nothing while another shard was stopped

**The fault was the checker's,** and [that is mended](../corrected-checks/timers-at-the-five-seconds.md). No node has changed.

**How it showed.** In seed 1000021 of `upgrade`, `payments-0` waited for an operator. A timer's branch had waited 1.3 s on `seats-0`, for its decision group's share of the room for heavy branches, and the checker called it "a timer that nothing holds up".

**Cause.** That seed shrinks the room to at most a five-thousandth of its real size. In the trace, each branch gets its vote just as the one before it is aborted. Tries that need the stopped shard keep the room until they time out, and the rest queue behind them.
The checker excused a wait behind such a try's keys, but not behind its room.

**At the real size,** `timers::thousands_of_timers_for_a_dead_shard_delay_another_by_one_timeout` shows that other timers go on, and the checker still excuses no wait for room.
By reading, heavy transactions that need a stopped shard can delay other heavy ones of their decision group there too, until they time out.

**Test.** The seed is back among `ordinary_seeds_pass_before_and_during_an_upgrade`.
