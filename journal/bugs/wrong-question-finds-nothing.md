# A read that asked the wrong thing found nothing, in silence

**Found by** writing everyday jobs against the API.

**How it showed.** `where` with `{"card.ref": "x"}` or `{"total": {"$gt": 5}}` gave an empty page, as did `ledger.entries` for a misspelt account. A transaction that acts on "there is none" then commits.

**Cause.** Each is a valid read. A name may have a dot, a field may hold `{"$gt": 5}`, and a scan of an account's entries never looks at its balance.

**Fix** (`crates/api/src/doubts.rs`, `crates/model/src/json/lookalike.rs`). After an empty page, the coordinator's API reads on, and [adds a warning](../../docs/api.md#reads-that-find-nothing) if the data suggests a mistake. The clients log it.

| option | verdict |
|---|---|
| Reject every dot and `$` | It would break programs whose documents have such names, like `{"example.com": true}`. |
| Support paths and operators | The same filter would have two meanings, and an old shard would check a transaction's read by the other. |
| Have the shard judge the page that it reads | The first plan, and the cheapest. But a right program's documents may all be on other pages, and it needs a new message, which waits for `upgrade finish`. |
| Add the balance to the same request | It would count towards the limits, and make the read `stale` whenever the balance changed. |
| Further reads from the API | Chosen. Every front and client goes through it, and old shards answer them. |

Only the last was built.

**The first version rejected such a read**, with 400. A review ran right programs against it, which `c05bddb9` serves:

| program | with 400 |
|---|---|
| It saves a search, `{"query": {"state": {"$ne": "paid"}}}`, unless `where` finds an equal one. | Once `{"query": {"state": "open"}}` had been saved, it was rejected for good. |
| It opens an account on first use, and reads the entries before. | Rejected for every new buyer. So was our own census, and so would be the advice for an expired id, to look for it in the entries. |
| It asks for `{"example.com": true}` in an empty range of a partition of 16 MB. | 82 ms instead of 1.4, since the whole partition was read. By the code, a failure of those reads failed the caller's too. |

A right program's bytes are those of the mistake, so no rule can reject only the mistake. A warning may be wrong at no cost, so it also needs no certainty: one more page, of the same range and snapshot, is enough. That read is back at 1.5 ms.
The times are medians of seven, from debug builds on a busy machine.

**The other reads.** We went through every read and option.

| read | verdict |
|---|---|
| `ledger.entries` `after` a date in microseconds, which has sixteen digits and so passes for a timestamp | A warning. |
| `store.scan` with the cursor of another part, which skipped the part or began it again | Rejected, unless the cursor is at a shard's start, where it has no key. |
| `before` a timestamp that was not issued | Kept: it is a usual way to say "no bound". |
| `after` above `before`, or an empty `before` | Kept: a computed range may rightly be empty. |
| A part of a nested object, an element of a list, or `1` for `1.0` in a `where` | Kept: right programs rely on those not being equal. |
| An unknown store, a store of another type, or an unknown field | Already rejected. |

**Cost.** An empty page of entries takes a second read, so an idle queue costs twice as much to poll. So does an odd filter's empty page, once in a request.

**Limits.** A transaction that acts on the empty page still commits. A right program can get a warning, and log one a minute. The Rust client logs nothing: a read's response has them, and so has `Interactive::warnings`.
A coordinator of an earlier build gives none.

**Tests.** `tests/test_misreads.py`, `sdk/conformance/test_misreads.py`, and those beside `Lookalike`.
