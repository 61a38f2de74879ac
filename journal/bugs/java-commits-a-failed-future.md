# Java commits a body whose future has failed

**Open.** **Found** by an independent check of the clients and commands, on `8d7ad85c`, in two runs of two with a passing control.

**How it shows.** If a Java `transact` body returns a future that has already failed, its earlier writes commit: a seat without its payment.

**Cause.** `Transaction.run` refuses only a future that is not done, and a failed one is done.

**A fix that has not been tried.** Take the future's result, and commit nothing if that throws.

**Test.** [`java-commits-a-failed-future.py`](../../testing/defects/java-commits-a-failed-future.py), which is expected to fail.
