# After a cluster was secured, renewing a pin gave a new snapshot

**Found by** an independent check of the operator's tools, which saw it once.

**How it showed.** A snapshot was pinned in an insecure cluster. After `rekey`, a renewal by its name alone gave 200 and a later snapshot. The first was left to lapse.

**Cause.** Pins go by application and name. Those of an insecure cluster have no application, so the renewal counted as a new pin.

**Fix** (`Pins::obey`). An application without a pin of that name gets the ownerless one's snapshot, as it does the outcomes of earlier ids. It gets that once: its first renewal or release leaves a receipt, which lapses with the ownerless pin.

**A first version** left the ownerless pin's life alone. After a renewal for a shorter time had lapsed, the next pin of that name got the stale snapshot. In 0.4 the ownerless one therefore lapsed with its heir, and a release dropped both. But then any application that may read could end another's pin, as a review of the known holes noted. The receipts replaced that.

**Cost.** Nobody can release an ownerless pin, so it keeps its versions for the time that it was given, which is a day at most.

**Test.** `test_a_pin_from_before_the_cluster_was_secured_is_renewed_and_released` in `tests/test_pins_and_exports.py`.
