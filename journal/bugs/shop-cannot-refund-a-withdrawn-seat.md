# The example shop could not refund an order that had lost a seat

**Found by.** An independent check that ran the guide's functions as written, on release 0.4.

**How it showed.** Once staff had withdrawn a sold seat, `Shop.refund` aborted at every try. The guide's `refund` had the same fault.

**Cause.** Both demanded every seat of the order.

**Fix.** They free only the seats that the order still has, as `empty_cart` did.

**Test.** `test_an_order_is_refunded_though_staff_have_taken_one_of_its_seats` in `tests/test_ticket_shop.py`, and `test_a_refund_leaves_a_seat_that_has_gone_to_another_buyers_order_1` in `tests/test_recipes_together.py`.

**What the fix broke.** The manual's steps after a mass deletion had relied on that abort. An order can now be refunded while its seats are deleted, and putting the keys back gave it those seats again.
`tests/test_mass_deletion.py` failed once in CI, when its crowd met that by chance. The manual has a step for it, and [the test stages it](../corrected-checks/a-refund-during-a-mass-deletion.md).
