# Carts do not lapse after a long outage without a zone

**Found by** an independent check of the fixes for dates and orders.

**How it showed.** One zone of two was lost, and the other's coordinators were then down for over a quarter of `outcomes_s`, or three hours if that is less. On their return sales committed, but no cart could be held, and an overdue one stayed held.

**Cause.** Half of the clocks count only if they are near the last logged date. Since `6c97aac0`, setting a timer needs a date too.

**Fix.** Half that start ahead of the log by any amount may count deadlines, since a date that is too late makes none early. So carts can be held, as in 372662da.

**Cost.** If all of that half are in fact fast, those carts are late by as much.

**A second fix,** since no timer fired yet. Nothing tells such an outage from half of the clocks starting fast together, and then every cart would lapse at once. So beyond three hours a timer must also be due by the log's date, run on by
[elapsed time](majority-of-wrong-clocks.md), or have had its whole delay since the start. New carts are on time, and an old one waits for no more than its own delay.
Up to three hours, timers follow half of the clocks. They did so with the default `outcomes_s`, and now do with a shorter one, which is the script's case.
Commits have no date until one more coordinator is heard. Trusting half for that was tried: `lasting::coordinators_that_restart_while_half_are_away_can_date_an_id`, in which they are a year out, then fails.

**Tests.** The first fix has `timers::half_of_the_clocks_hold_a_cart_though_they_start_hours_ahead_of_the_log`.

The second has `steps::half_of_the_clocks_fire_timers_by_elapsed_time_if_they_start_far_ahead`. The script is [`restart-without-a-zone-stops-carts.py`](../../testing/defects/restart-without-a-zone-stops-carts.py).
