# A slow clock refused good ids

To a decision leader whose clock was four hours behind, every new id came from the future, so `resolve` got 400 through any coordinator. A gateway with such a clock refused commits likewise.

It has the cause, the fix and the cost of [fast-clock-expires-outcomes](fast-clock-expires-outcomes.md). Its tests are
`clocks::an_outcome_can_be_had_though_the_decision_leaders_clock_is_behind` and `clocks::a_coordinator_with_a_wrong_clock_refuses_just_the_ids_that_the_others_do`.

**Checked.** An independent check tried it: see that page.

An independent check ran its script once more, unchanged, after the fix, and it passed.
