# One fast clock dated the first ids after a restart

**Found by** an independent record of clients' calls.

**How it showed.** One clock of three was 2 h fast, and the coordinators started half a second apart. The first ids that a right one made were 2 h ahead, and their carts as late.

**Cause.** Until it had heard a log's date, which takes an election, it dated ids by [its guess](fast-clock-spoils-a-right-one.md): the later of two clocks.

**Fix.** Ids wait for the log's date or for clocks that agree. So do timers, which also give the other coordinators 2 s to be heard before they count from a guess.

**Cost.** Those waits, after a start among clocks that disagree.

**Tests.** `steps::a_fast_clock_dates_no_id_and_no_timer_before_the_first_election`, and [`first-ids-take-the-fast-clock.py`](../../testing/defects/first-ids-take-the-fast-clock.py).
