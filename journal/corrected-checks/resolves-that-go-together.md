# Resolves that go together

One message can now [stand for 32 resolves](../cancelling-in-bulk.md).

| change | why | as strict? |
|---|---|---|
| The simulator's bound on a turn's work counts each id of such a request or response as an input | The bound is for each id that a coordinator looks up. | The same ids allow the same work as when each was a message. |
| `is_forwarded_resolve` also matches such a request | Scripts that hold resolves back would have let it pass. | Yes. |
| The scene of `a_large_backlog_of_ids_is_resolved_in_time` moved into `cancelling::resolve_a_backlog` | A new test has it with 24 seconds' ids. | Its numbers and assertions are the same, and it is still expected to fail. |
| The planted `orphan-aborted-after-its-commit` edits `cancelling.rs` | The check that it removes moved there. | It is the same mistake, and the same test must catch it. |

**Review,** from reading, by a model that did not write them. All four are as strict.

- Only the ids of `Resolves` and `Cancelled` are counted, and each of those was an input before. A turn may do no more for an id, though the bound does not demand that ids in bulk be cheaper.
- The scene that moved has the same 18,750 ids, windows, deadline and messages.
- The plant now edits `is_untouched`, which cancelling in bulk also calls, so the mistake reaches further. The path for orphans still goes through it. It was not run again.
