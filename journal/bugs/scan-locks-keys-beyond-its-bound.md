# A scan held keys beyond its end

**Found by** an independent check of the core.

**How it showed.** A buyer scanned row A and took a seat, and the decision group died. No seat in row Z could be sold until it was back, and a scan that ended before row A got no answer.

**Cause.** A scan's span ran from its `after` to the end of the partition, whatever its `before`. Reads wait on that span, and transactions claim it.

**Fix.** Spans and claims have an end. Parked intents are logged, so a claim with an end is a new kind of effect, which is used from cluster version 15. Reads gain at once.

**Cost.** A writer passes over the claimed ranges of its partition that end before its key, where it used to stop at the first.

**Not done.** A page that ends at its `limit` still holds its whole range. The claim is made before the page is read, which is what keeps a long scan true between its slices.

**Test.** `parked_keys::a_scan_holds_no_key_and_waits_for_none_beyond_its_end`, with the planted `scan-holds-beyond-its-end`. The script still leaves the buyer in doubt.
