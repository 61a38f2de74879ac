# The guide's `pay` refused an order that was paid

**Found by.** An independent check that ran the guide's functions as written, on release 0.4.

**How it showed.** If the first call had spent the buyer's last money, 5 to 15% of repeats raised `insufficient_funds`.

**Cause.** A repeat fails both for its timer and for its funds, and either may be named. `pay` read the order only after `condition_failed`.

**Fix.** It reads the order after any abort.

**Test.** `tests/test_recipes_together.py`: `test_a_paid_order_is_paid_whatever_its_repeat_is_refused_for`.
