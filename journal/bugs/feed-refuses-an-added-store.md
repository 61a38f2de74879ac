# The feed refused a store that had been added

**Found** by an independent check of upgrades and healing, from an earlier tester's lead.

**How it showed.** A coordinator is down or cut off during `store add`. Until it hears of the store, `GET /v1/changes?stores=gifts` gets 400, "must name stores of this cluster". That is a final answer, so a consumer has no reason to try another coordinator. A read of the store times out there, as it should.

**Promise.** Running clients can use an added store at once, and "a request that names a store which does not exist is rejected only once the catalog has confirmed that".

**Cause.** `Subscription::check` in `crates/api/src/changes.rs` goes by the node's own layout, before any timestamp is fetched. It does not ask `MissingStore`, as reads and commits do.

**Fix.** It asks `MissingStore` too.

**Cost.** A mistyped store is refused only while the catalog answers.

**Test.** `test_the_feed_denies_a_store_only_once_the_catalog_has_confirmed_that`. The script is [`feed-refuses-an-added-store.py`](../../testing/defects/feed-refuses-an-added-store.py).
