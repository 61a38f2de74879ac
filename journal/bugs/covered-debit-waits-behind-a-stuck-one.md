# A covered debit waited behind a stuck one

**Found by** an independent check of the fixes to the lock table.

**How it showed.** While a decision group was down, a debit that had become payable waited 2 s behind one that had not.

**Cause.** Only newcomers could pass. A queue's turn ended when its oldest waiter could not move.

**Fix and cost.** Those of [a starved order](parked-addition-starves-a-large-order.md).

**Tests.** `parked_keys::a_debit_that_has_become_payable_passes_one_that_has_not`, and [`covered-debit-waits-behind-a-stuck-one.py`](../../testing/defects/covered-debit-waits-behind-a-stuck-one.py).
