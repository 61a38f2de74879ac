# Carts that wait for their lines

**Why the checks were wrong.** They waited for a replayed cart to lapse, or demanded its first delay. That lapse [is the bug](../bugs/resent-cart-drops-its-changes.md).

| check | change |
|---|---|
| `resent-cart-drops-its-changes.py` | It sleeps beyond the cart's life, where it demanded a lapse. It still resends a cart that has lapsed. A refused line no longer passes as a warning. |
| `test_mass_deletion.py` | It follows the new manual: `--for-replay`, no resending, and a postponed timer is ended like a failed one. It sleeps beyond the slow cart's life. The audit is the same. |
| `test_a_line_that_a_timer_overtakes_is_held_back_and_the_lapse_stands` | Its case of a replayed timer is now in `test_in_a_slow_replay_each_cart_ends_in_its_turn`, which demands the old cluster's data with no mark and no abort. |
| `backups::a_date_before_the_archive_is_refused_and_undone_commits_are_as_in_the_feed` | The list must equal the feed, but for exactly that delay. |

**As strict?** Yes: each still compares the final data exactly.

**Review.** As strict, says a model that did not write it. The script is stricter, and the audit is unchanged, with no resending to hide an aborted payment.
`test_mass_deletion.py` no longer restores without `--for-replay`. It passed that way too, once, and `test_undone_commits.py` has such restores.
No check now demands that an abandoned cart lapses by itself after a replay. It does not, which is [the fix's cost](../bugs/resent-cart-drops-its-changes.md).
