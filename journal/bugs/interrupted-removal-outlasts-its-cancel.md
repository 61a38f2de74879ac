# An interrupted removal outlasted its cancellation

**Found by** an independent check of the fixes for dates and orders. 372662da has it too.

**How it showed.** A coordinator took a node's removal while it was cut off from the others for 1.5 s. The operator hung up, and cancelled through another, which answered 200. The links recovered, and the node was removed.

**Cause.** An order gets [its timestamp](late-copy-removes-a-kept-host.md) only once its gateway reaches the catalog, so the removal passed for the later of the two.

**Fix.** From cluster version 16, an order says how long it waited for its timestamp. A removal, split, merge or release of a pin changes nothing if a contrary order was heard within that time,
or may have been heard by an earlier leader.

**Cost.** Such an order gets 504 if it is sent while the catalog has no leader. The leader knows when it issued a timestamp only to within 100 ms, so orders that are sent closer together than that may still swap.

**Tests.** `orders::nor_is_one_that_was_cancelled_while_it_waited_for_its_timestamp`, and [`interrupted-removal-outlasts-its-cancel.py`](../../testing/defects/interrupted-removal-outlasts-its-cancel.py).
