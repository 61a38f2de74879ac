# The SQL guard, the recipes and the explanations

These tests changed because what they test did. None had been failing by its own fault.

| test | change |
|---|---|
| `test_a_body_that_hides_the_end_of_its_transaction_sells_nothing` | Its rollback goes around the new guard, so that it still tests the cursor. `test_a_body_cannot_commit_its_sql_alone` runs both ways. |
| `test_sql_after_a_bodys_rollback_is_not_committed` | No longer an expected failure in Go. It has fourteen endings instead of one, then commits, and expects the guard's message. |
| The card recipes' tests | They call `settle_cards` until it returns 0. The mock provider can refund, and accepts the repeat of a step that it has done, even after a later one. Before refunds, no step that was checked had a later one. |
| `test_every_seat_map_was_once_true_and_the_last_is_now` | It builds the maps from the changes, and checks that each is one. |
| `test_a_slow_disk_is_named`, and the other explanations | They also check the new words. The test of permissions allows `in_line` beside a key, and forbids it otherwise. |

**Review,** from reading, by a model that did not write it. As strict. The cursor keeps both of its tests, and the endings check the rows before the message. The mock provider accepts only a step that it has done before, which the guide asks of a real one.
A refund before its capture is still refused. The reviewer added two endings and one honest text, which failed until the scanner was mended.
