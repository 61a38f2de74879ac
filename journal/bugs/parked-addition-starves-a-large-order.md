# A parked addition lets small orders starve a large one

**This is open.** It came with [the fix for credits](credits-wait-behind-a-stuck-debit.md). We kept that, since its bug slowed every sale of an event, and this one delays only an order that needs nearly all of a counter.

**Found** by an independent check of the fixes to the lock table.

**How it shows.** While a counter has an addition in doubt from a decision group that is down, a stream of small additions can keep a large one waiting until it gets `busy`.

**Cause.** `Locks::is_reserved` lets every addition pass once the counter has a parked one. It should pass only a waiter that depends on the parked one.

**Expected to fail:** [`parked-addition-starves-a-large-order.py`](../../testing/defects/parked-addition-starves-a-large-order.py).
