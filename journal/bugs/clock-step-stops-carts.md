# One clock's step stopped or stretched carts

**Found by** an independent check of the fixes for dates and orders. `6c97aac0` caused it.

**How it showed.** One coordinator of three was down, and another's clock stepped. After +2 h, a cart of 600 s was due in 7,800 s. After a step to -4 h, every commit with a timer got 504 there.

**Cause.** A step looks like a suspension that the monotonic clock has missed. So the node stopped trusting the date that it knew, until a majority of clocks agreed again.

**Fix.** It notes the other clocks' offsets at the step. If all that it hears then stay as they were for 2 s, it has missed no time, and goes by what it knew. Readings that have waited out a suspension also look unchanged, but are forgotten within those 2 s.

**Cost.** Commits that set timers wait for those 2 s, unless a majority agree sooner. One case cannot be told from a step: every machine that is heard was suspended for the same time,
and only this one's wall clock was put right. All of them have then miscounted time. A timer's `due` can be early by that time, but it [waits for its delay to elapse](majority-of-wrong-clocks.md), as `steps::a_suspension_of_all_after_which_one_clock_is_put_right_shortens_no_timer` shows.

**Test.** `timers::a_clock_that_steps_with_one_away_neither_stops_nor_stretches_carts`. `timers::a_suspension_beside_a_slow_clock_is_not_taken_for_a_step` guards the other side.

**Dropped.** Trusting the belief whenever some clock agrees with it. After a suspension it is raised to the slowest clock, which then always does.
A first version passed the simulated test and failed the script, since a reading that was a little late counted as a pause. `dates::tests` has that case.
