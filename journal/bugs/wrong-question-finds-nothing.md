# A read that asked the wrong thing found nothing, in silence

**Found by** writing everyday jobs against the API.

**How it showed.** `where` with `{"card.ref": "x"}` or `{"total": {"$gt": 5}}` gave an empty page, as did `ledger.entries` for a misspelt account. A transaction that acts on "there is none" then commits.

**Cause.** Each is a valid read. A name may have a dot, a field may hold `{"$gt": 5}`, and a scan of an account's entries never looks at its balance.

**Fix** (`crates/api/src/doubts.rs`, `crates/model/src/json/lookalike.rs`). After an empty last page, the coordinator's API reads on, and [rejects the read](../../docs/api.md#reads-that-find-nothing) if the data shows a mistake.

| option | verdict |
|---|---|
| Reject every dot and `$` | It would break programs whose documents have such names, like `{"example.com": true}`. |
| Support paths and operators | The same filter would have two meanings, and an old shard would check a transaction's read by the other. |
| Have the shard judge the page that it reads | The first plan, and the cheapest. But a right program's documents may all be on other pages, and it needs a new message, which waits for `upgrade finish`. |
| Add the balance to the same request | It would count towards the limits, and make the read `stale` whenever the balance changed. |
| Further reads from the API | Chosen. Every front and client goes through it, and old shards answer them. |

Only the last was built. It looks for the account in the present, so that a statement from before an opening is still empty.
A request that reads the balance too is not rejected, since it is told. So the Python client no longer puts entries in a request that calls share.

**The other reads.** We went through every read and option.

| read | verdict |
|---|---|
| `ledger.entries` `after` a date in microseconds, which has sixteen digits and so passes for a timestamp | Rejected. |
| `store.scan` with the cursor of another part, which skipped the part or began it again | Rejected, unless the cursor is at a shard's start, where it has no key. |
| `before` a timestamp that was not issued | Kept: it is a usual way to say "no bound". |
| `after` above `before`, or an empty `before` | Kept: a computed range may rightly be empty. |
| A part of a nested object, an element of a list, or `1` for `1.0` in a `where` | Kept: right programs rely on those not being equal. |
| An unknown store, a store of another type, or an unknown field | Already rejected. |

**Cost.** An empty page of entries takes a second read, so an idle queue costs twice as much to poll. An odd filter that finds nothing reads its partition, up to 64 pages, unless a document clears it sooner.

**Limits.** A right program is rejected if its partition has no document with such a name or object, but one that would match as a path or an operator. Its bytes are those of the mistake, so no rule can tell them apart.
A coordinator of an earlier build still answers with an empty page.

**Tests.** `tests/test_misreads.py`, `sdk/conformance/test_misreads.py`, and those beside `Lookalike`.
