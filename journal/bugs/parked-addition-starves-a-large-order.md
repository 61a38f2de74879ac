# A parked addition let small orders starve a large one

**Found by** an independent check of the fixes to the lock table. It came with [the fix for credits](credits-wait-behind-a-stuck-debit.md).

**How it showed.** While a counter had an addition in doubt from a decision group that was down, a stream of small additions kept a large one waiting until it got `busy`.

**Cause.** Every addition could pass every waiter of such a counter, even one that did not depend on the parked addition.

**Fix** (`Locks::lane_for`). A waiter keeps its priority until only parked additions are in its way. Then it moves to a lane that holds up nobody. Everyone in that lane tries again
when the counter changes, and has priority again if an addition that will soon end is then pending.

**Cost.** Each such change costs one evaluation for each of those waiters. A newcomer may wait for one commit behind them.

**Tests.** `parked_keys::nobody_passes_a_debit_that_does_not_depend_on_the_parked_addition`, and [`parked-addition-starves-a-large-order.py`](../../testing/defects/parked-addition-starves-a-large-order.py).
