# Cancelled calls killed the asyncio client

**How it showed.** Buyers called one `AsyncClient` under `asyncio.wait_for` through an outage. Afterwards it never sent anything
again.

**Cause.** A request that is cancelled just after it has connected leaves a connection in the pool of `httpx` that is neither free
nor closed. The pool has room for 100.

**Fix.** The client keeps its own list of idle connections, and closes any whose request did not end in an answer. Each request
runs in a task of its own, so that a cancellation reaches the caller even if `httpx` swallows it.

**Test.** `test_calls_that_are_cancelled_at_any_step_use_nothing_up` in `tests/test_client_connections.py`.

**Cost.** One task for each request. [In all it got no slower](forked-client-swaps-answers.md).

**Not chosen.** Shielding a request from cancellation keeps its connection, and the server's work, for a caller who has left.

**Checked.** An independent check cancelled 1,800 commits over TLS with a coordinator frozen, and resolved each. The counts
matched the store, nothing hung, and fewer than 130 files were open.
