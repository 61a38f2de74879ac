# A fast clock at the first start expired ids early

A group's first leader set the horizon by its own clock. Twelve hours ahead, it halved the retention. Two days ahead, it had every new id called expired.

It has the cause, the fix and the cost of [fast-clock-expires-outcomes](fast-clock-expires-outcomes.md). Its tests are
`clocks::a_paid_orders_outcome_is_kept_though_the_first_leaders_clock_is_nearly_a_day_ahead` and `clocks::a_cluster_serves_though_its_first_leaders_clock_is_days_ahead`.

**Checked.** An independent check tried it: see that page.

An independent check ran its script once more, unchanged, after the fix, and it passed.
