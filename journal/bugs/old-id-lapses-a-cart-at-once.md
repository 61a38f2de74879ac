# A cart under an old id lapsed at once

**Found by** a reading of the documents' caveats.

**How it showed.** A hold of ten minutes, under an id of 11 minutes ago, had lapsed when its payment came 3 s later.

**Cause.** A timer counted from the date in its setter's id.

**Fix.** From cluster version 15 the gateway adds the id's age to `after_ms`, and seals the timer again. The digest stays, so a resend is the same transaction, and the copy that commits sets the deadline.
Stored timers keep their form and meaning. A step beside the setting says what was added, and the change feed takes it off again.
Every timer fires 20 ms after it is due, so an id that is no older needs none of this. Limits are applied before the lengthening, so no resend is refused for it.

**Cost.** Those 20 ms. The core thread plans a commit with an older id a second time. A commit that sets a timer waits while its coordinator [has no date](one-slow-clock-lapses-a-cart-early.md).

**Test.** `timers::a_cart_under_an_old_id_counts_from_its_call_and_a_resend_changes_nothing`, and `lengthening::tests` for the feed.

| dropped | why |
|---|---|
| Refusing old ids | The guide advises saving the id, and a refused resend may have committed. |
| Counting from the commit's date | Shards sort timers by deadline before any date is known, and a commit may have none. |
| Lengthening in the API layer | Four paths would each have to wait for the date, and the simulator runs none of them. |
