# `groups grow` refused the budget that it asked for

**Found by.** An independent check against outside tools' documents, on release 0.4.

**Cause.** It summed the replicas' shares, each of which had been rounded down, so 3,328 MiB counted as 3,327.

**Fix.** The sum is rounded up to a whole MiB, in which budgets are given.

**Test.** `the_budget_that_is_asked_for_is_enough_however_it_divides` in `crates/api/src/http/groups.rs`.
