# Java committed a body whose future had failed

**Found** by an independent check of the clients and commands, on `8d7ad85c`, in two runs of two with a passing control.

**How it showed.** If a Java `transact` body returned a future that had already failed, its earlier writes committed: a seat without its payment.

**Cause.** `Transaction.run` refused only a future that was not done, and a failed one is done.

**Fix.** `ReturnedWork` takes the result of each future and stage in the value, and nothing is committed if one throws. [Python's page](python-commits-a-failed-future.md) has the whole kind, in all five clients.

**Tests.** `sdk/conformance/test_bodies.py`. The script is [`java-commits-a-failed-future.py`](../../testing/defects/java-commits-a-failed-future.py).
