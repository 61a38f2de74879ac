# `cancel_event` died on the guide's own sales

**Found by.** An independent check that ran the guide's functions as written, on release 0.4.

**How it showed.** It raised `KeyError('total')` at every repeat, and refunded nobody from that page on.

**Cause.** `checkout` and `pay` wrote no total. They had no `listing` either, so left as they were they would have sold a cancelled event. Each recipe had been tested alone.

**Fix.** Both write the total and include `listing`. An order of the application's own that lacks a total is named at the end, after all others are refunded.

**Test.** `tests/test_recipes_together.py`: `test_every_way_to_pay_is_refunded_once_whatever_the_names` and `test_an_order_without_a_total_is_named_and_holds_up_no_refund`.

**Cost.** The guide's checkout has two more operations.
