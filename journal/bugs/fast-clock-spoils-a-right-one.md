# A fast clock delays the carts of a right one

**Found by** an independent check of the fixes for dates and orders. `6c97aac0` caused it.

**How it showed.** One coordinator of three was down, and another's clock was 2 h fast. All calls went to the third.

| after | seen | cause | now |
|---|---|---|---|
| a pause of 1.7 s | Carts were 2 h late, or got 504 beside a clock 9 h fast. | Stale readings made the node distrust its date, even if they had not moved it. | Only readings that lower it do. |
| a restart of both | Ids were 2 h ahead. | The later of two clocks served for ids as well as deadlines. | Until clocks agree, that is a guess, which no peer is told. Ids take the log's date, kept between the clocks. |
| a restart of both | Carts are 2 h late. | They count from the later clock. | The catalog logs which clocks are wrong, and by how much. |

**The last case.** The node sees one clock just past the log's date, and one 2 h later. It would see the same after an outage of 2 h in which its own clock stood still, as on a machine without a battery.
To go by the log would then [lapse carts early](one-slow-clock-lapses-a-cart-early.md), which is the worse harm. So from cluster version 17 the catalog's leader logs each error of over a second that it has seen twice.
Clocks that disagree after a start, and agree once those errors are taken off, give the date. If a clock went wrong while nobody could see it, carts still count from the later one, which costs only time.

**Cost.** An entry in the catalog's log whenever an error changes, at most two a second. Beside a slow clock that is not logged, such ids are behind by the outage, though by no more than that clock is. Until `upgrade finish` timers count from their ids, so ids keep the later date.

**Tests.** `timers::nor_does_a_pause_beside_a_fast_clock` and `timers::a_fast_clock_dates_no_id_after_a_restart_with_one_away`.

The last case has `steps::a_clock_that_was_known_to_be_wrong_moves_no_timer_after_a_restart_with_one_away`. The script is [`fast-clock-spoils-a-right-one.py`](../../testing/defects/fast-clock-spoils-a-right-one.py).
