# A covered debit waits behind a stuck one

**This is open.** No fix has been tried yet.

**Found** by an independent check of the fixes to the lock table.

**How it shows.** While a decision group is down, a debit that has become payable can wait 2 s behind one that has not.

**Cause.** Only newcomers pass. `WaitQueues::stay` ends the turn when the oldest waiter cannot move.

**Expected to fail:** [`covered-debit-waits-behind-a-stuck-one.py`](../../testing/defects/covered-debit-waits-behind-a-stuck-one.py).
