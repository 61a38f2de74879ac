# An interrupted removal outlasted its cancellation

**Found by** an independent check of the fixes for dates and orders. 372662da has it too.

**How it showed.** A coordinator took a node's removal while it was cut off from the others for 1.5 s. The operator hung up, and cancelled through another, which answered 200. The links recovered, and the node was removed.

**Cause.** An order gets [its timestamp](late-copy-removes-a-kept-host.md) only once its gateway reaches the catalog, so the removal passed for the later of the two.

**Fix.** From cluster version 16, an order says how long it waited for its timestamp. A removal, split, merge or release of a pin changes nothing if a contrary order was heard within that time,
or if it began over 2 s before this leader's term.

**Cost.** Such an order gets 504 if it waits over 2 s for the catalog to have a leader. The leader knows when it issued a timestamp only to within 100 ms, so orders that are sent closer together than that may still swap.

**Tests.** `orders::nor_is_one_that_was_cancelled_while_it_waited_for_its_timestamp`, and [`interrupted-removal-outlasts-its-cancel.py`](../../testing/defects/interrupted-removal-outlasts-its-cancel.py).

**A second case.** A new leader knew nothing of a cancellation that changed nothing, since that was not logged. So the removal was still made if the cancellation and an election both followed it within 2 s.
To refuse every order from before the term was tried. A removal that followed another was then refused, since the first moves the catalog's leader, and a test of `backfill` failed.

From cluster version 17 a cancellation is answered only once it is in the log, as a *precedent* (`catalog/precedents.rs`). Each replica notes when it applied that, and as leader refuses a removal that may have begun earlier.
It costs one more entry for each cancellation. The test is `orders::not_even_if_the_catalog_changes_its_leader_right_after_the_cancellation`.
