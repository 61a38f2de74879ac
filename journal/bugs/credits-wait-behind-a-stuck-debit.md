# Credits waited behind a debit that could not move

**Found by** an independent check of the core.

**How it showed.** A credit was in doubt while its decision group was down, and a refund waited for it. Each later credit then took 1.8 s, though it would have covered the refund, which got `busy`.

**Cause.** A key belongs to its waiters before any newcomer. That costs one commit's time, unless what they wait for does not end.

**Fix** (`Locks::lane_for`). Any addition that is valid passes the waiters that depend on a parked one. At first it passed all of them, which [starved large orders](parked-addition-starves-a-large-order.md).

We did not let credits pass debits always. A buyer cannot be told "sold out" while a refund is undecided, so a stream of refunds could keep every buyer of a counter waiting.

**Cost.** On such a counter, additions are not served in order of arrival. In the two seconds before the group is parked, they still queue.

**Test.** `parked_keys::a_credit_passes_a_debit_that_waits_for_a_parked_one`, with the planted `credit-queues-behind-a-parked-one`.
