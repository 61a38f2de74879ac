# A step ahead made new carts late

**Found by** an independent check of [the fix for a majority of wrong clocks](majority-of-wrong-clocks.md), which caused it.

**How it showed.** Two clocks of three stepped an hour ahead. A cart of 3 s under a rightly dated id then stayed held for that hour.

**Cause.** The id looked an hour old, so the timer was [lengthened](old-id-lapses-a-cart-at-once.md) by that. After a step a timer waits for its delay to elapse, and only the lengthened one was stored.

**Fix.** From cluster version 17, a timer that is lengthened by over a second also keeps the delay that was asked for, under its seal.
To go by the id's date instead would have fired early the older carts of a client whose clock is fast.

**Cost.** One more step and up to seven bytes for such a timer. Until `upgrade finish` it is still late.

**Tests.** `steps::a_timer_under_a_rightly_dated_id_is_on_time_after_a_step_ahead`, and [`step-ahead-makes-new-carts-late.py`](../../testing/defects/step-ahead-makes-new-carts-late.py).
