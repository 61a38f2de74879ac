# A replay lets a buyer pay for another's seat

**What you would see.** In a replay of `undone.jsonl`, a buyer's hold is aborted, and his next line passes `equals "held"` on somebody else's. Or a cart whose last line is aborted or left out keeps its seats for three years.

**What to do.** Leave out an aborted order's later lines, and end the leftover timers, as [the manual](../../docs/backup.md#after-a-mass-deletion) says.

**Open.** The log does not say which lines are one order's, and a timer that was later ended is [postponed](resent-cart-drops-its-changes.md).

**Expected to fail:** `tests/test_undone_commits.py::test_a_buyer_whose_hold_is_aborted_does_not_pay_for_anothers_seat` and `tests/test_undone_commits.py::test_a_cart_whose_payment_is_left_out_lapses_in_its_own_time`.
