# A slow clock at the first start kept outcomes for years

A first leader whose clock was a year behind set the horizon there, and it caught up by half a period in each. So nothing expired for two years, and disks filled.

It has the cause, the fix and the cost of [fast-clock-expires-outcomes](fast-clock-expires-outcomes.md). Its tests are
`clocks::outcomes_expire_on_time_whichever_clock_is_wrong_from_the_start` and `an_outage_is_made_up_within_two_periods`.

**Checked.** An independent check tried it: see that page.

An independent check ran its script once more, unchanged, after the fix, and it passed.
