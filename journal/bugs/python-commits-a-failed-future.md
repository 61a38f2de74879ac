# A body whose work had failed committed the rest

**Found** on `c05bddb9`, by asking [Java's bug](java-commits-a-failed-future.md) of both Python clients.

**How it showed.** A `transact` body took a seat, and returned the future of its payment. If that had failed already, the seat was committed unpaid.

**Cause.** The clients refused only a value that was itself an unfinished future, and a failed one is finished.

**The first fix,** of three lines, took the result of such a future. It left all of these, which `sdk/conformance/test_bodies.py` now asks of each client that can express them:

| the body returns | Python | Java | TypeScript |
|---|---|---|---|
| A failed, cancelled or unfinished future in a list, tuple, set, map or record, or as another future's result | refused | refused | awaited, and refused if it fails or writes |
| A `CompletionStage` that is no `Future`, or a minimal one | | the same | |
| What `gather(return_exceptions=True)` or `allSettled` gave, with a failure in it | refused if that task had the transaction | | refused |
| A generator, or a `map` over the transaction, in any of those | refused if it has the transaction | | refused if the body has written |
| Nothing, though a task that it started has failed and nobody has taken the error | refused if the task had the transaction | | |

A Go body returns only an error, and a panic commits nothing. In Rust nothing that a body returns or spawns can borrow its transaction. Both passed as they were.

**What still commits, on purpose.** An exception that the program has caught or made is a value like any other: a body may record a refusal and return it.
So is a task in a list that the body has just cancelled, which a test has demanded since [python-refuses-a-finished-body](python-refuses-a-finished-body.md).
If a conflict has failed the work, the body runs again.

**Finding a task that has failed unseen.** The loop forgets a task that has ended.

| option | verdict |
|---|---|
| Note each task that reads or writes | Built. It misses one that fails before its first write, which is the usual case. |
| Also search the body's variables once it has returned | Built. It misses a task that a helper has started. |
| **A task factory, which calls the loop's earlier one** | Chosen. An eager factory was [at first](task-factory-hides-a-failure.md) left alone, since anyio knows it by its code. |

**Not seen** are [the failures that a body hides](hidden-failure-commits-the-rest.md). TypeScript cannot see what a generator holds, so after a write it refuses even one that is harmless.

**Cost.** One walk over the value for each run, of [0.2 to 1 µs a row](../runs/clients-in-applications.md#cost).

**Tests.** `sdk/conformance/test_bodies.py` and `tests/test_client_misuse.py`. The script is [`python-commits-a-failed-future.py`](../../testing/defects/python-commits-a-failed-future.py).
