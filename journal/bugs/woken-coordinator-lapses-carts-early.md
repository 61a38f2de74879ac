# A coordinator that woke upset the stopwatch

**Found by** an independent check of [the fix for a majority of wrong clocks](majority-of-wrong-clocks.md).

| how it showed | cause | fix |
|---|---|---|
| One coordinator was paused while the others restarted. A cart was set, and all clocks stepped. When the first woke, the cart lapsed early. | The others moved up to its older stopwatch, and took the difference for elapsed time. | A reading names its origin. To take up another origin moves the leads with it. A node that has heard nobody for 2 s listens again before it fires. |
| By reading: one machine is suspended with both of its clocks. Carts could then be late by that time, and sales have no date. | It moved its stopwatch up before it had heard the date afresh, and so told everybody of a step. | For a second after it finds that it has missed time, it notes no date and starts no timer. It also distrusts the date that it believed. |

The first had been foreseen, and wrongly judged too unlikely to be worth an origin.

**Cost.** Those waits, and up to ten bytes in each reading.

**Tests.** `steps::a_coordinator_that_wakes_with_an_older_stopwatch_hastens_no_timer` and the next, and [`woken-coordinator-lapses-carts-early.py`](../../testing/defects/woken-coordinator-lapses-carts-early.py).
The second test also passes without its fix, so that case has not been shown.
