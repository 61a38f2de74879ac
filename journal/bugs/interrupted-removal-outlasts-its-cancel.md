# An interrupted removal outlasts its cancellation

**This is open.** No fix has been tried yet.

**Found by** an independent check of the fixes for dates and orders. 372662da has it too.

**How it shows.** A coordinator takes a node's removal while it is cut off from the others for 1.5 s. The operator hangs up, and cancels through another, which answers 200. The links recover, and the node is removed.

**Cause.** An order gets [its timestamp](late-copy-removes-a-kept-host.md) only once its gateway reaches the catalog, so the removal passes for the later of the two. The gateway also carries on without its caller.
An order could carry its age, and count as late if a contrary one was heard within that time.

**Expected to fail:** [`interrupted-removal-outlasts-its-cancel.py`](../../testing/defects/interrupted-removal-outlasts-its-cancel.py).
