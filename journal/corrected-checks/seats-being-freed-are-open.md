# Seats that are being freed count as open

**What changed.** Three tests in `crates/participant/src/picking/tests.rs` stated the rule that [was wrong](../bugs/claim-misses-a-refund.md).

| test | now |
|---|---|
| `a_map_agrees_with_a_look_at_every_seat` | Its open seats include those that are being freed. It also checks a pick that passes over some of them. |
| `a_map_has_the_writes_that_came_during_its_build` | The pick waits behind the seat's intent, and not in the line. It must still get the run. |
| `a_change_retries_only_the_first_of_a_count_and_no_newcomer_passes_it` | The line forms behind a sale that aborts, since the first pick no longer stands in line for a refund. The assertions are the same. |

The test of real processes lost its mark, and moved to `tests/test_claims.py`. The model's lone buyer may now begin before a commit's finish has arrived.

**Is it as strict?** Yes, and the model is stricter.

**Review,** from reading, by a model that did not write it. The three tests are as strict for the new rule, and the model is stricter. But the property test copied a fault of that rule: it let a pick pass over a seat that was free already.
The reviewer mended [the rule](../bugs/claim-misses-a-refund.md) and that one line of the test, which now demands such a seat. That change has had no review of its own.
