# Scripts that wanted outcomes while every store was away

An outcome is owed once the coordinators and the stores that it affects can reach each other. Several scripts demanded one while every store was down or cut off, and [to give it lost commits](../tallies.md#no-outcome-while-every-store-is-away).

| script | what changed | as strict? |
|---|---|---|
| `tallies::that_of_all_delays_one_by_a_second_and_answers_wait_again_once_a_store_is_back`, now `that_of_all_holds_back_outcomes_until_any_one_is_back` | It demands no answer while all are down, and the same three limits once one store is back. | It no longer demands outcomes without a store. That is the fix's cost. |
| `tallies::a_dead_store_slows_a_failover_only_in_a_group_of_odd_size_and_by_a_second` | Its last row had three stores dead and 2.4 s. It has two and 1.4 s. | Likewise. |
| `tallies::a_stand_in_gives_an_outcome_before_it_hands_back_though_every_store_is_dead`, now `though_no_store_can_log` | One store lives, but gets no tally. Both waits and the limit are as before. | Yes. A first replacement, in which that store logged and the limit was 500 ms, missed `stand-in-hands-back-in-its-roll-call`. |
| `tallies::other_outcomes_do_not_make_up_for_a_forgotten_one`, and `a_shard_keeps_the_tally_of_a_forgotten_outcome_until_the_leader_has_checked_it` | To set the scene, old disks log outcomes out of the stores' reach. Those had to be told, and now must not be. | Yes. What they demand at the end is the same, and they still catch their planted bugs. |
| `tallies::nor_one_that_was_aborted_while_every_store_was_down`, an expected failure | It took it for granted that the abort is told. It now passes if that is withheld, and otherwise goes on as before. | Yes. Its first form goes on as the expected failure `nor_while_every_store_answered_and_logged_nothing`. |

A shard now refuses a read from an earlier catalog than its commits, which hid the planted bug `catalog-awaits-no-node`. So `old_catalog::nor_while_the_stores_answers_are_on_their_way` also reads from a store that has no later commit.
It hid `timestamps-go-back` too, so `its_catalog_goes_on_beyond_the_sale_once_the_decision_groups_loss_is_accepted` now goes on to vouch for the shard, and demands that the sale is read.

**Review.** An independent review, from the diffs alone, accepted each row as of 89fd4bad, and found that none hides a failure within the promises. It noted these gaps, which remain:

- Where old disks set the scene, any silence passes for an outcome that is logged and withheld. Only the planted bugs show that the count has risen, and both are caught.
- `that_of_all_holds_back_outcomes_until_any_one_is_back` brings back only the orders, and does not ask again for the id that was withheld.
- `nor_one_that_was_aborted_while_every_store_was_down` now shows only that nothing is told.

It saw the stand-in's first replacement. A second review, by reading, accepted the present one, which has the original waits and limit, and found both scripts in `old_catalog` stricter.
