# The Python client waited for far over five seconds

**How it showed.** Beside 45 reads of a shard that was away, `resolve` took longer than the client's timeout. And after an outage,
a client with a long timeout went on waiting for a frozen coordinator.

**Cause.** `AsyncClient` ran 20 calls at a time, and the blocking client had 100 connections, whatever those were waiting for.
Patience with a coordinator doubled without limit.

**Fix.** The blocking client has as many connections as it has threads. The asyncio client begins 32 calls at a time, and stops
counting one after 0.1 s. Questions about ids queue apart from commits and reads, and first sends apart from resends.

A commit or a question waits for one coordinator for 1.5 s at most, plus time to upload a large commit. The cluster goes on with
the id meanwhile. A read starts afresh with each send, so its patience still doubles, but beyond 1.5 s only for a coordinator that
has just answered `/healthz`.

**Test.** The last three tests of `tests/test_client_connections.py`.

**Cost.** During an outage an `AsyncClient` can have 800 connections open, and resends more often. It begins 320 calls a second
while all are stuck, so behind a crowd of thousands a new commit still waits for seconds.

**Not chosen.** One limit on patience for every call would keep a read that takes longer from ever finishing.

**Checked.** No independent check has tried to break it yet.
