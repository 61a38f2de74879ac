# The Java client stops for good

**This is open.** No fix has been tried yet.

**Found** by an independent check of the clients.

**How it shows.** Calls never return after a caught `OutOfMemoryError`, or if a full pool with `CallerRunsPolicy` runs a callback that blocks.

**Cause.** By reading, callbacks can run on the dispatcher's thread, and one throw ends its periodic sweep. A blocking call has no deadline of its own.

**Expected to fail:** [`java-client-stops-for-good.py`](../../testing/defects/java-client-stops-for-good.py).
