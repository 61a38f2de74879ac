# Every refusal of a change is final

`growing::only_a_refusal_that_every_coordinator_would_give_says_that_nothing_has_changed` demanded that `store add` without spares warn that a slow coordinator "may still make it".
[No second coordinator is asked any more](../bugs/host-remove-says-unchanged.md), so that warning would be false.

**The change.** The test is now `a_refusal_says_that_nothing_has_changed`, and demands that of the same two refusals.

**Is it as strict?** It demands the stronger statement. `crates/client/tests/orders.rs` shows that the statement is true, and that it is not made after a try without an outcome.

**An independent check,** by reading, found that the old test was right for the old client, and that the new one is as strict.
