# Carts do not lapse after a long outage without a zone

**Half of this is open.**

**Found by** an independent check of the fixes for dates and orders.

**How it showed.** One zone of two was lost, and the other's coordinators were then down for over a quarter of `outcomes_s`, or three hours if that is less. On their return sales committed, but no cart could be held, and an overdue one stayed held.

**Cause.** Half of the clocks count only if they are near the last logged date. Since `6c97aac0`, setting a timer needs a date too.

**Fix.** Half that start ahead of the log by any amount may count deadlines, since a date that is too late makes none early. So carts can be held, as in 372662da.

**Cost.** If all of that half are in fact fast, those carts are late by as much.

**What is open.** No timer fires and no commit is dated until one more coordinator is heard. Nothing tells such an outage from half of the clocks starting fast together, and then every cart would lapse at once.
Trusting them was tried: `lasting::coordinators_that_restart_while_half_are_away_can_date_an_id`, in which they are a year out, then fails.

**Test.** `timers::half_of_the_clocks_hold_a_cart_though_they_start_hours_ahead_of_the_log`.

**Expected to fail,** with the new cart committed: [`restart-without-a-zone-stops-carts.py`](../../testing/defects/restart-without-a-zone-stops-carts.py).
