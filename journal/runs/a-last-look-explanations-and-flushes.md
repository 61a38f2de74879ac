# A seed that seemed late, and a reading of explanations and deferred flushes

By a model that wrote none of this.

## `upgrade` 5730633291284 is a false alarm

On `e2313526` it fails with "met 19.7s late", for a holder on shard 2 that has no keys and is 3 ms old. **The fault is the checker's,** and was [mended later](../corrected-checks/timers-at-the-five-seconds.md).

| time, in s | what the trace shows |
|--:|---|
| 12.545 | A majority is healed. The seed's queues are tiny, so the check resolves one id at a time, in 30 ms each. |
| 17.545 | The deadline. The new transaction and the keys are judged, and pass. About 650 ids are left over, which tiny queues excuse. |
| to 37.058 | The check resolves those. Meanwhile the leader has room for about one more transaction, and turns the others away as overloaded. So timers that are due fire one at a time, as they are offered again every 2 s. |
| 37.046 | One of them is refused as `out_of_bounds`. At 37.051 its coordinator sends the transaction that marks it as failed. That has only hidden rows, which a list of locks leaves out. |
| 37.058 | The leftovers have used up the time for watching keys, so the check looks once, and finds that holder. |
| 37.078 | The holder's commit is sent to its shard. |

So nothing was held for long. The 19.7 s are the check's own questions. At the deadline it would have given such a timer 250 ms (`ONE_ATTEMPT` in `recovery/demand.rs`), but its last look does not.
It is [the same single look](../corrected-checks/one-look-during-a-handover.md) that once fell within a handover.

c05bddb9's checker has that look too, by reading. The seed was not run there. On `32cb45ae` it passes, but nothing has mended the look, so another seed can fail alike.

**Proposed, and not tried.** Where the leftovers have used up the time, give a holder that no client sent, and that the last look is the first to see, `ONE_ATTEMPT` from when it took its keys. Any other holder fails as now.

## What `at` and `explain` reveal

`f36b0ecf` and `78e71f07` were read, and nothing was run. No way was found for a token to learn a partition or key that it never had the right to read, or another application's id.

- Every name from a shard passes through `blame::place`, which wants `read` on that partition, or `monitor`. The summaries are made from what it leaves. Other names come from the caller's own request.
- Hidden rows and a ledger's keys are not named. Spans are made for a caller with no permissions.

Two things go further than a reader of [the security page](../../docs/security.md) might expect:

- **A revoked token can still be shown names** by a coordinator that is cut off from the catalog, after the ten seconds. A lookup needs no fresh list of tokens, and `may_see` does not ask for one.
  It needs an id of its own application, and gets only a partition and key that it could read, and the holder's id. It gets no value. **Fixed:** `may_see` now demands a verified token, except for `monitor`.
- **Prefixes do not part the ids of one application.** `held_by` may name a transaction of a token with another prefix, if that held a key which the caller may read. The caller can then look that id up, see its `retry_of` and `traceparent`, or resolve it. Tenants that must not do so need applications of their own. [Since fixed.](../bugs/explanation-shows-another-prefixs-id.md)

## Can a deferred flush starve?

`ec9fd307` was read, and nothing was run. Not for good. A piece of 256 KiB waits at most 1.6 s and 0.2 s for its two turns, and rests for 0.1 s. So 16 MiB take about two minutes at worst, besides the disk's own time.
The lock of a paused holder is replaced, and shards have no trails to queue behind the flush. What remains:

- The urgent flush queues behind the one that it replaces, which notices only at its next row, and so up to 1.9 s later for each piece that it is in the midst of. Writes stop after another 16 MiB. A shard that fills over 8 MiB a second could reach that first. The simulator has no turns, so its script does not show this.
- A flush is hurried for the table's size, and not for the log's. A shard refuses work once its log has 192 to 768 MiB, so that would take a log which grows about four times as fast as the table, or more.
- The log's spare files are made in the same lane, and wait too.
